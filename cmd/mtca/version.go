package main

import (
	"fmt"
	"runtime"

	"heliotrope.example/mtca/internal/telemetry"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Printf("mtca %s (%s, %s/%s)\n", telemetry.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
