# A generated ensemble could depend on one rack

- **Found by** a model-run review of the configuration generator.
- **Symptom.** With three of five storage nodes in one rack, all five became ZooKeeper members, so losing that rack ended the quorum.
- **Cause.** The number of members depended only on the number of nodes.
- **Fix.** The default is three members if only those survive any rack. Members that were generated before never change.
- **Cost.** Such a region needs `region recover` to restart without one member.
- **Test.** `DeploymentGeneratorTest.spreadsDefaultMembersOverRacksOfStorageNodes`, whose third row asserted the bug.
