package main

import (
	"fmt"
	"runtime"

	"heliotrope.example/mtca/internal/telemetry"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Println(formatVersion())
	return err
}

func formatVersion() string {
	return fmt.Sprintf("mtca %s (%s, %s/%s)", telemetry.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
