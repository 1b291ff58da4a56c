package simulation

func listRecoveryMutations() []mutation {
	const seeds, raftTests = "TestRecoverySeeds", "../../raftgroup"
	return []mutation{
		{"histories without an identity", "raftgroup/history.go", "if term < previous.Term+historyTermGap {", "if len(starts) > 0 || term < previous.Term+historyTermGap {", ".", "TestShardWithOnlyOldDisksWaits", "leads without an override"},
		{"disk of another history accepted", "raftgroup/history.go", "return p.Term < start.Term &&", "return false && p.Term < start.Term &&", ".", "TestSequencerDiskFromBeforeOverride", "data kept = false"},
		{
			"lost majority ignored", "raftgroup/dataloss.go", "summary.hasEntries && s.voters.isMajority(len(summary.lostIDs))", "false",
			".", "TestMajorityOfErased", "leads without an override",
		},
		{
			"override not stored", "raftgroup/wal/record.go", "flags |= flagOverridePending", "flags |= 0",
			raftTests, "TestDiskFromBeforeRestore", "timeout of",
		},
		{"shard's position unchecked", "shard/history.go", "own.Next)) > 0:", "own.Next)) > 0 && false:", ".", "TestShardWithOnlyOldDisksWaits", "leads without an override"},
		{
			"used epoch not skipped", "shard/history.go", "h.replica.RepeatOverride()",
			`if check.logged[0].Epoch, check.logged[0].NextSequence = 0, 0; h.describeLoss(check) != "" { h.replica.RepeatOverride() }`,
			".", "TestRepeatedRestoreFromOneBackup", "I5 violated",
		},
		{"later finalizations hide a loss", "shard/handlers_orders.go", "s.history.checkSequenceNumbers()", "s.checkHistory()", ".", "TestShardThatIsRolledBackWithItsArchive", "leads without an override"},
		{"unconfirmed shard serves accounts", "shard/history.go", "check.hasFailed && h.isConfirmed()", "check.hasFailed", ".", "TestShardWithoutItsArchive", "served an account"},
		{"accounts of format version 2 not fetched", "shard/history_accounts.go", "if !stored.IsAfter(own) ||", "if true ||", "../../shard", "TestBackupOfFormatVersion2", "expected a deactivated one"},
		{
			"deleted log taken for an old one", "raftgroup/session.go", "s.tail.last.Index < appliedBeforeDeletion", "false && appliedBeforeDeletion > 0",
			"../../raftgroup", "TestFilesDeletedOnAllReplicasWithout", "ready without an acknowledged command",
		},
		{"order from before an override finalized", "shard/state/override.go", "return overrideID != 0 &&", "return false &&", ".", seeds, "I5 violated"},
		{
			"log of a damaged state given up", "raftgroup/recovery.go", "errors.Is(cause, storage.ErrStateCorrupt) || pebble.IsCorruptionError(cause)", "false && pebble.IsCorruptionError(cause)",
			".", "TestSeeds", " violated",
		},
	}
}
