/*
 * The witness, for one group with `on_isolation: hold` that is active in north. See README.md.
 *
 * Each message is in a slot of its own, from which it arrives arbitrarily late or never. That covers cuts in either
 * direction, a flapping link and paused processes. Settings 0 name one witness; settings 1 name another, or none.
 */

#define NEED_REVOCATION 1          /* An automatic takeover needs a revocation. */
#define AWAIT_WITNESS_LEASE 2      /* The witness revokes only a lease that has expired. */
#define COUNT_FROM_REQUEST 3       /* A lease runs from its request, so a late grant is void. */
#define ASSUME_LEASE_AT_START 4    /* A restarted witness assumes that it granted a lease. */
#define LEARN_FROM_BOTH 5          /* ... and grants nothing before it has the peer's copy of the record. */
#define STORE_BEFORE_USE 6         /* A revocation counts only once the boot that issued it has seen it stored. */
#define AWAIT_WAIVER 7             /* After a revocation, north needs the standby's logged waiver, not only its state. */
#define OBEY_WAIVER 8              /* The standby never uses a revocation that it has waived. */
#define WAIVE_AS_STANDBY 9         /* A region does not waive while its takeover has a peer that is active. */
#define AWAIT_STANDBY_LEASE 10     /* A takeover waits for the standby's own lease to expire. */
#define GRANT_AS_STANDBY 11        /* Only a standby grants a lease. */
#define CONFIRM_TERM 12            /* ... and only under a confirmed term. */
#define ASSUME_LEASE_IN_TERM 13    /* A new primary assumes that a lease was granted. */
#define MATCH_SETTINGS 14          /* North uses only the witness that the standby has logged. */
#define AWAIT_SETTINGS_ECHO 15     /* The standby acts under new settings only once north has logged them. */
#define HOLD_UNTIL_MIRRORED 16     /* North holds until the standby has the spec without `hold`. */
#define RULE(name) (REMOVED_RULE != name)

#define NONE 255
#define HAS_WITNESS(settings) ((settings) == 0 || CHANGE == REPLACE)
#define REPLACE 1
#define REMOVE 2
#define END_HOLD 3

/* Each witness. `revocation` is the number of north's last one, and `is_unused` says that no lease has followed it. */
byte boot[2], revocation[2];
bit has_learned[2], is_lease_running[2], is_unused[2];

/* South's configuration store. */
bit south_settings;
byte stored_boot, stored_revocation;

/* South's group: its log, and its primary's memory. */
bit is_south_active, logged_settings, echoed_settings, standby_spec_holds = 1;
byte waiver, usable_revocation;
bit is_grant_running, has_deposed_primary;

/* North's node, and its group's log. */
bit north_settings, has_standby_lease, witness_lease_settings, peer_settings, spec_holds = 1, mirrored_spec_holds = 1;
byte witness_lease = NONE, peer_waiver;

/* Messages. */
byte lease_reply = NONE, record_reply = NONE, reply_boot, report_waiver = NONE;
bit lease_reply_settings, report_settings, has_standby_grant;

byte restart_count;

#define HAS_WITNESS_LEASE (witness_lease != NONE && witness_lease <= peer_waiver \
    && (witness_lease_settings == peer_settings || !RULE(MATCH_SETTINGS)))
#define HOLDS (spec_holds || (mirrored_spec_holds && RULE(HOLD_UNTIL_MIRRORED)))
#define MAY_ACKNOWLEDGE (!HOLDS || has_standby_lease || HAS_WITNESS_LEASE)

/* The grantor's timer is longer than the holder's by more than their clocks differ. */
inline expire_witness_lease(settings) {
    is_lease_running[settings] = 0;
    if :: witness_lease_settings == settings -> witness_lease = NONE :: else fi;
    if :: lease_reply_settings == settings && RULE(COUNT_FROM_REQUEST) -> lease_reply = NONE :: else fi
}

/* The disk is current, or holds any earlier record, or none. */
inline restart_witness(disk_revocation) {
    restart_count++;
    boot[0]++;
    revocation[0] = disk_revocation;
    has_learned[0] = 0;
    is_unused[0] = 0;
    is_lease_running[0] = RULE(ASSUME_LEASE_AT_START)
}

active proctype run_sites() {
end:
    do
    /* The witness and north. */
    :: d_step { HAS_WITNESS(north_settings) && (has_learned[north_settings] || !RULE(LEARN_FROM_BOTH)) ->
        is_lease_running[north_settings] = 1;
        is_unused[north_settings] = 0;
        lease_reply = revocation[north_settings];
        lease_reply_settings = north_settings }
    :: d_step { lease_reply != NONE ->
        witness_lease = lease_reply; witness_lease_settings = lease_reply_settings; lease_reply = NONE }
    :: d_step { is_lease_running[0] -> expire_witness_lease(0) }
    :: d_step { is_lease_running[1] -> expire_witness_lease(1) }
    :: d_step { restart_count < MAX_RESTARTS -> restart_witness(revocation[0]) }
    :: d_step { restart_count < MAX_RESTARTS && revocation[0] > 1 -> restart_witness(revocation[0] - 1) }
    :: d_step { restart_count < MAX_RESTARTS -> restart_witness(0) }

    /* The witness and south. */
    :: d_step { HAS_WITNESS(south_settings) && stored_boot == boot[south_settings] && !has_learned[south_settings] ->
        has_learned[south_settings] = 1;
        if :: stored_revocation > revocation[south_settings] -> revocation[south_settings] = stored_revocation :: else fi }
    :: d_step { has_learned[south_settings] && revocation[south_settings] < MAX_REVOCATIONS &&
            (!is_lease_running[south_settings] || !RULE(AWAIT_WITNESS_LEASE)) ->
        revocation[south_settings]++; is_unused[south_settings] = 1 }
    :: d_step { HAS_WITNESS(south_settings) ->
        record_reply = revocation[south_settings]; reply_boot = boot[south_settings] }
    :: d_step { record_reply != NONE ->
        stored_boot = reply_boot;
        if :: record_reply > stored_revocation -> stored_revocation = record_reply :: else fi;
        record_reply = NONE; reply_boot = 0 }
    /* A node may keep this answer for any time. The product also limits its age. */
    :: d_step { is_unused[south_settings] &&
            ((stored_boot == boot[south_settings] && stored_revocation >= revocation[south_settings]) || !RULE(STORE_BEFORE_USE)) ->
        usable_revocation = revocation[south_settings] }

    /* The link. */
    :: d_step { !is_south_active || !RULE(WAIVE_AS_STANDBY) ->
        if :: logged_settings != south_settings -> logged_settings = south_settings; waiver = 0 :: else fi;
        if :: stored_revocation > waiver -> waiver = stored_revocation :: else fi }
    :: d_step { report_settings = logged_settings;
        report_waiver = ((RULE(AWAIT_WAIVER) || is_south_active) -> waiver : stored_revocation) }
    :: d_step { report_waiver != NONE ->
        peer_settings = report_settings; peer_waiver = report_waiver; report_waiver = NONE; report_settings = 0 }
    :: d_step { echoed_settings != peer_settings -> echoed_settings = peer_settings }
    :: d_step { !is_south_active || !RULE(GRANT_AS_STANDBY) -> is_grant_running = 1; has_standby_grant = 1 }
    :: d_step { has_deposed_primary && !RULE(CONFIRM_TERM) -> has_standby_grant = 1 }
    :: d_step { has_standby_grant -> has_standby_lease = 1; has_standby_grant = 0 }
    :: d_step { is_grant_running ->
        is_grant_running = 0; has_standby_lease = 0; has_standby_grant = has_standby_grant && !RULE(COUNT_FROM_REQUEST) }

    /* South's group. */
    :: d_step { has_deposed_primary = !RULE(CONFIRM_TERM); is_grant_running = RULE(ASSUME_LEASE_IN_TERM) }
    :: d_step { !is_south_active && logged_settings == south_settings &&
            (echoed_settings == logged_settings || !RULE(AWAIT_SETTINGS_ECHO)) &&
            (!is_grant_running || !RULE(AWAIT_STANDBY_LEASE)) &&
            (!HAS_WITNESS(south_settings) || !RULE(NEED_REVOCATION) ||
                usable_revocation > (RULE(OBEY_WAIVER) -> waiver : 0)) ->
        is_south_active = 1 }

    /* The operator. The regions get a change at different times. */
    :: d_step { (CHANGE == REPLACE || CHANGE == REMOVE) && !north_settings -> north_settings = 1 }
    :: d_step { (CHANGE == REPLACE || CHANGE == REMOVE) && !south_settings ->
        south_settings = 1; stored_boot = 0; stored_revocation = 0; usable_revocation = 0;
        record_reply = NONE; reply_boot = 0 }
    :: d_step { CHANGE == END_HOLD && spec_holds -> spec_holds = 0 }
    :: d_step { !spec_holds && !is_south_active -> standby_spec_holds = 0 }
    :: d_step { !standby_spec_holds -> mirrored_spec_holds = 0 }

    :: d_step { is_south_active && standby_spec_holds -> assert(!MAY_ACKNOWLEDGE) }
    od
}
