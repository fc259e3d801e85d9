# A standby took over after `auto_takeover` had been removed

- **Found by** a model tester (`removed_auto_takeover_still_acts`).
- **Symptom.** The operator removed the setting and ran `region stop`, as the manual says. The standby took over all the same, without the last 40 MiB of writes.
- **Cause.** The standby reads the setting from its newest snapshot, and the changed spec was behind those writes on a slow link.
- **Fix.** The active region's report says that its spec lacks the setting, and is sent as soon as that changes. The standby logs that it is disarmed, as for a pause.
- **Not changed.** A longer period still arrives with its delta. Disarming until then would leave a region that is lost meanwhile without any automatic takeover. A standby that runs 0.4.0 ignores the field.
- **Cost.** One field in each report.
- **Test.** `AutomaticTakeoverTest.followsARemovalOfTheSettingThatIsNotMirroredYet` failed before the fix.
