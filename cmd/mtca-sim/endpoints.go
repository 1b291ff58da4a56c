package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/mtc"
)

type endpointsCommand struct {
	Endpoints             string `group:"Server" placeholder:"FILE" help:"endpoints.json of a running \"mtca dev\". It supplies the defaults of this group."`
	load.Target           `group:"Server"`
	FrontendConfig        string `group:"Server" placeholder:"FILE" help:"node.toml of a frontend on this machine. Without it, evidence is not timed."`
	load.EndpointWorkload `group:"Workload"`
}

func (endpointsCommand) Help() string {
	return `It uses the accounts and certificates of an earlier "mtca-sim load", and revokes one certificate per sample.

Example:
  mtca-sim endpoints --endpoints dev-data/endpoints.json --frontend-config dev-data/frontend-1/node.toml`
}

func (c *endpointsCommand) Run(ctx context.Context) error {
	if c.Endpoints != "" {
		endpoints, err := devcluster.ReadEndpoints(c.Endpoints)
		if err != nil {
			return err
		}
		c.FillFromEndpoints(endpoints)
	}
	var fetchEvidence load.EvidenceFetcher
	if c.FrontendConfig != "" {
		client, err := nodeapi.NewAdminClient(c.FrontendConfig)
		if err != nil {
			return err
		}
		fetchEvidence = func(ctx context.Context, serial mtc.Serial) error {
			evidence, err := frontend.LookUpEvidence.Call(ctx, client, &frontend.EvidenceRequest{Serial: serial})
			if err == nil && (evidence.Serial != serial.Format() || len(evidence.Validations) == 0) {
				err = fmt.Errorf("the evidence of %s is %+v", serial.Describe(), evidence)
			}
			return err
		}
	}
	report, err := load.TimeEndpoints(ctx, c.Target, c.EndpointWorkload, fetchEvidence)
	if err != nil {
		return err
	}
	return errors.Join(report.WriteText(os.Stdout), report.Check())
}
