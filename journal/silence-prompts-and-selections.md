# Silent regions, prompts and selections

**Problem.** Model testers found the same three mistakes in 0.3.0 and again in the commands that 0.4.0 added: a silent region counted as
an empty one, a command acted on more than its prompt showed, and a selector omitted a group whose labels differed between the regions.
Each earlier fix had been made in one command.

| Rule | Where it now lives | What a command still decides |
|---|---|---|
| A silent region is unknown | `ClusterClient` records each region that a query has left out. `ClusterCommand` warns of it, and exits with 4 | Whether it only shows data (`acceptsPartialAnswers`), or can tell when the region is irrelevant (`checksSilentRegions`) |
| A job does only what was shown | The order carries the confirmed groups, epochs, backup IDs and messages, and the primary checks them. `JobCommand` names a confirmed group without a row | Which rows its prompt shows |
| A selection omits nothing silently | `SelectionCheck`, in `JobCommand.runAndReport` | Nothing |

`SilentRegionMatrixTest` lists the commands from the parser's model, and fails for one without a row. Each row runs against fake
nodes three times: with both regions, and with either silent. It checks exit codes, and that a changed one names the region. It cannot show what a real node would do.

**Rejected.**

- Refusing every change while a region is silent: the remedies for a lost region must act, and a migration must not depend on the standby.
- Resolving a selector to names in the client: a retry would then be another request as soon as a label changed.
- Failing a takeover whose selection could not be compared: that is every takeover of a lost region.

**Limits.** Most existing commands override one of the two methods, so the default mainly protects new ones. A client of the API, the console included, gets no comparison of
labels. A repeat of a request after its labels have been mirrored joins the first job, and no longer names the omitted group.
