package simulation

func listRoundMutations() []mutation {
	const certifier, uploads = "sequencer/certifier.go", "sequencer/uploads.go"
	return []mutation{
		{
			"an earlier round publishes the last root", "sequencer/state/machine.go", "root, isSealed = certified.Root, true", "isSealed = true",
			".", "TestSeeds", "I4 violated",
		},
		{
			"rounds are not cumulative", certifier, "	log := c.state.GetCurrentLog()\n	c.StartTask(&c.signTask",
			"	log := c.state.GetCurrentLog()\n	if last := c.getLastRound(); last != nil { log.CertifiedSize = last.checkpoint.Size }\nc.StartTask(&c.signTask",
			".", "TestRoundWithoutAQuorum", "I4 violated",
		},
		{"rounds never overlap", certifier, "maxOpenRounds = 3", "maxOpenRounds = 1", ".", "TestRoundsOverlap", "expected at least"},
		{"open rounds are unbounded", certifier, "len(open) >= maxOpenRounds", "false", ".", "TestOpenRoundsAreBounded", "expected 3"},
		{"seals wait for the last upload", certifier, "c.scheduler.requestEarlySeal(c.getLastRound())", "false", ".", "TestSealOverlaps", "expected at least"},
		{"no hedge for a late mirror", certifier, "!open.isComplete && now", "false && now", ".", "TestStandbyMirror", "expected at most"},
		{
			"a standby mirror's uploader has an old target", uploads, "uploader.DeferTarget(signed.getTarget())", "",
			".", "TestStandbyMirror", "expected all",
		},
		{"slots ignore the mirrors", certifier, "c.scheduler.recordStored(stored)", "", ".", "TestRunsOfAllShards", "expected at most"},
		{"runs are not collected", "sequencer/schedule.go", "s.awaitedShards[shard] = true", "_ = shard", ".", "TestRunsOfAllShards", "expected at most"},
	}
}
