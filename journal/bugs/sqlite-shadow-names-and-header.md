# `compare-sqlite.sh` omitted three more kinds of change

Found by a model's reading. Each was reproduced on images, with exit code 0.

| Omitted | Cause | Fix |
|---|---|---|
| An application's `NAME_stat` or `NAME_docsize` with the columns of the full-text module | Its columns decided whose table it was | The index's definition decides: the table is compared unless that index must have it |
| A replaced document of a contentless index with a comment beside `content=''`, or with FTS5's abbreviation `cont=''` | The pattern expected the full name between commas | It accepts both |
| `PRAGMA user_version` and `application_id` | They are in the header, and in no table | They are rows of `sqlite_schema` |

**Cost.** The `NAME_stat` that FTS3 creates for an incremental merge is listed like an application's table, and so is `NAME_docsize` with `columnsize=1`.

**Tests.** `SqliteRowChangesTest`: `listsRowsOfOrdinaryTablesWithNamesAndColumnsOfShadowTables`, `recognizesContentlessIndexWithCommentOrAbbreviation` and `listsChangedVersionNumbersOfDatabaseHeader`.
