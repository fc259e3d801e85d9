/*
 * The incremental, resumable repair of one replica. See README.md.
 *
 * The group has two addresses and one committed history. A block's value is the index of the entry that wrote it, and a
 * layer's ID is the index of the entry that created it.
 */

#define CHECK_LOG_POSITION 1     /* A basis is used only if its position is in the source's history. */
#define CHECK_TRACKED_START 2    /* ... and only if the source has tracked the changes since its oldest range. */
#define WAIT_FOR_APPLIED 3       /* ... and only if the source has applied its position. */
#define KEEP_RANGE_INDEXES 4     /* A saved position raises the index only of the addresses that it has passed. */
#define RESEND_CHANGED_PREFIX 5  /* A resumed copy sends the changes below its position too. */
#define INHERIT_FROM_ORIGIN 6    /* A new layer starts from its nearest ancestor in the basis, not from the head. */
#define CHECK_REPLICA_INDEX 7    /* Staged changes extend only the replica at the index for which they were sent. */
#define SEND_TRIMS 8             /* A changed address without data is sent as zeroes. */
#define ERASE_UNSAVED_BLOCKS 9   /* A resumed copy erases what was written beyond its position. */
#define RULE(name) (REMOVED_RULE != name)

#define ADDRESSES 2
#define LAYERS (MAX_ENTRIES + 1)
#define CELL(layer, address) ((layer) * ADDRESSES + (address))
#define NONE 255
#define FOREIGN 254
#define EACH_LAYER for (layer : 0 .. (LAYERS - 1))
#define EACH_ADDRESS for (address : 0 .. (ADDRESSES - 1))
#define EACH_CELL for (cell : 0 .. (LAYERS * ADDRESSES - 1))
#define IS_LAYER(id, entry) ((id) <= (entry) && ((id) == 0 || entry_parent[id] != NONE))

/* An entry writes or trims one address of the head, or creates a new head under any layer: a snapshot, seal or restore. */
byte last_index;
byte entry_parent[LAYERS] = NONE;
byte entry_address[LAYERS] = NONE;
bit entry_trims[LAYERS];

/* The target's replica. It is a function of these two, because every installation is checked. */
byte replica_index;
bit replica_diverged;

/* The staged copy. A cell of NONE reads through to the replica's layer first_origin. */
bit is_staged;
byte staged_index, staged_replica_index;
byte range_index[ADDRESSES];
byte staged[LAYERS * ADDRESSES];
byte first_origin[LAYERS];

byte copy_count, fault_count;

/* The choices of one copy. */
byte source_index, tracked_start, saved_count;
bit writes_beyond_position;

hidden byte layer, address, cell, entry, head, origin, uses_basis, has_changed;
hidden byte content[LAYERS * ADDRESSES], replica[LAYERS * ADDRESSES];

inline replay_history(end_index) {
    EACH_CELL { content[cell] = 0 }
    head = 0;
    for (entry : 1 .. end_index) {
        if
        :: entry_parent[entry] != NONE ->
            head = entry;
            EACH_ADDRESS { content[CELL(head, address)] = content[CELL(entry_parent[entry], address)] }
        :: else -> content[CELL(head, entry_address[entry])] = (entry_trims[entry] -> 0 : entry)
        fi
    }
}

inline reset_staged_copy(held_index) {
    staged_index = held_index;
    staged_replica_index = held_index;
    EACH_ADDRESS { range_index[address] = (held_index == 0 -> NONE : held_index) }
    EACH_CELL { staged[cell] = (held_index == 0 -> 0 : NONE) }
    EACH_LAYER { first_origin[layer] = layer }
}

inline choose_basis() {
    uses_basis = is_staged &&
        (staged_index <= source_index || !RULE(WAIT_FOR_APPLIED)) &&
        (staged_replica_index == 0 || staged_replica_index == replica_index || !RULE(CHECK_REPLICA_INDEX));
    EACH_ADDRESS { uses_basis = uses_basis && (range_index[address] >= tracked_start || !RULE(CHECK_TRACKED_START)) }
    if
    :: uses_basis
    :: else ->
        uses_basis = (!replica_diverged || !RULE(CHECK_LOG_POSITION)) &&
            (replica_index <= source_index || !RULE(WAIT_FOR_APPLIED)) &&
            (replica_index >= tracked_start || !RULE(CHECK_TRACKED_START));
        reset_staged_copy(uses_basis * replica_index)
    fi
}

inline project_layers() {
    for (layer : (staged_index + 1) .. source_index) {
        if
        :: entry_parent[layer] != NONE ->
            origin = (RULE(INHERIT_FROM_ORIGIN) -> entry_parent[layer] : staged_index);
            do
            :: !IS_LAYER(origin, source_index) -> origin--
            :: else -> break
            od;
            first_origin[layer] = first_origin[origin];
            EACH_ADDRESS { staged[CELL(layer, address)] = staged[CELL(origin, address)] }
        :: else
        fi
    }
}

inline send_address() {
    has_changed = range_index[address] == NONE;
    for (entry : 1 .. source_index) {
        has_changed = has_changed || (entry_address[entry] == address && entry > range_index[address] && entry > tracked_start &&
            (range_index[address] == staged_replica_index || RULE(RESEND_CHANGED_PREFIX)))
    }
    EACH_LAYER {
        cell = CELL(layer, address);
        if
        :: has_changed && (content[cell] != 0 || (range_index[address] != NONE && RULE(SEND_TRIMS))) ->
            staged[cell] = content[cell]
        :: else
        fi
    }
}

inline install_copy() {
    replay_history(replica_index);
    EACH_CELL { replica[cell] = content[cell] }
    replay_history(source_index);
    EACH_CELL {
        origin = CELL(first_origin[cell / ADDRESSES], cell % ADDRESSES);
        assert(!IS_LAYER(cell / ADDRESSES, source_index) ||
            content[cell] == (staged[cell] != NONE -> staged[cell] : (replica_diverged -> FOREIGN : replica[origin])))
    }
    replica_index = source_index;
    replica_diverged = false;
    reset_staged_copy(0)
}

inline run_copy() {
    choose_basis();
    project_layers();
    replay_history(source_index);
    EACH_CELL {
        staged[cell] = (range_index[cell % ADDRESSES] == NONE && RULE(ERASE_UNSAVED_BLOCKS) -> 0 : staged[cell])
    }
    EACH_ADDRESS {
        if
        :: address < saved_count || (writes_beyond_position && range_index[address] == NONE) -> send_address()
        :: else
        fi;
        if
        :: address < saved_count || (range_index[address] != NONE && !RULE(KEEP_RANGE_INDEXES)) ->
            range_index[address] = source_index
        :: else
        fi
    }
    staged_index = source_index;
    is_staged = saved_count < ADDRESSES;
    if
    :: !is_staged -> install_copy()
    :: else
    fi;
    copy_count++;
    source_index = 0;
    tracked_start = 0;
    saved_count = 0;
    writes_beyond_position = false
}

init {
    byte choice;
end:
    do
    :: atomic {
        last_index < MAX_ENTRIES ->
        select (choice : 0 .. (2 * ADDRESSES - 1));
        last_index++;
        entry_address[last_index] = choice / 2;
        entry_trims[last_index] = choice % 2;
        choice = 0
    }
    :: atomic {
        last_index < MAX_ENTRIES ->
        select (choice : 0 .. last_index);
        entry_parent[last_index + 1] = (IS_LAYER(choice, last_index) -> choice : 0);
        last_index++;
        choice = 0
    }
    :: atomic { !replica_diverged && replica_index < last_index -> replica_index++ }
    :: atomic {
        fault_count < MAX_DISK_FAULTS ->
        fault_count++;
        is_staged = false;
        select (replica_index : 0 .. last_index);
        select (choice : 0 .. 1);
        replica_diverged = choice && replica_index > 0;
        choice = 0
    }
    :: atomic {
        copy_count < MAX_COPIES && last_index > 0 ->
        select (source_index : 1 .. last_index);
        select (tracked_start : 0 .. source_index);
        select (saved_count : 1 .. ADDRESSES);
        select (writes_beyond_position : 0 .. 1);
        skip;
        d_step { run_copy() }
    }
    od
}
