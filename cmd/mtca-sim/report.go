package main

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/sim/load"
)

type reportFlags struct {
	JSON string `placeholder:"FILE" help:"Also write the report, with its timeline, as JSON."`
}

func (f *reportFlags) writeJSON(report any) error {
	if f.JSON == "" {
		return nil
	}
	encoded, err := json.Marshal(report, json.Deterministic(true), jsontext.WithIndent(" "))
	if err != nil {
		return err
	}
	return os.WriteFile(f.JSON, append(encoded, '\n'), 0o644)
}

// writeReport returns an error if the report shows a wrong response or no certificate.
func (f *reportFlags) writeReport(report *load.Report) error {
	err := errors.Join(report.WriteText(os.Stdout), f.writeJSON(report))
	if report.WrongResponses > 0 {
		return errors.Join(err, fmt.Errorf("the server gave %d wrong answers", report.WrongResponses))
	}
	if report.Orders.Outcomes[load.OutcomeIssued] == 0 {
		return errors.Join(err, errors.New("no certificate was issued"))
	}
	return err
}
