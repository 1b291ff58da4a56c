package main

import (
	"heliotrope.example/mtca/internal/sim/load"
)

type mergeCommand struct {
	Reports []string `arg:"" name:"report" help:"Files of \"mtca-sim load --json\"."`
	reportFlags
}

func (c *mergeCommand) Run() error {
	var reports []*load.Report
	for _, path := range c.Reports {
		report, err := load.ReadReport(path)
		if err != nil {
			return err
		}
		reports = append(reports, report)
	}
	merged, err := load.MergeReports(reports)
	if err != nil {
		return err
	}
	return c.writeReport(merged)
}
