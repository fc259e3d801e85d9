# The recovery that status printed was refused for three emptied replicas

- **Found by** a model tester of 0.4.0, with `recover_refuses_three_emptied_nodes`.
- **Symptom.** It asked to place the group on another node, which no command does.
- **Cause.** The lost nodes could not continue the group, although they ran and were empty.
- **Fix.** They do if no other copy or replica remains.
- **Cost.** None.
- **Test.** `RecoveryTest.continuesEmptyOnThreeEmptiedReplicas`.
