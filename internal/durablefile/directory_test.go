package durablefile

import (
	"syscall"
	"testing"

	"heliotrope.example/mtca/internal/sim/simenv"
)

func TestCreateDirectoryIsDurableAfterAFailedAttempt(t *testing.T) {
	const path = "/first/second/third"
	for failingSync := range 4 {
		machine := simenv.NewEnvironment(1, nil).AddMachine("machine", "", func(*simenv.Process) func() { return nil })
		machine.Start()
		syncCount := 0
		machine.Disk.Intercept = func(simenv.Operation, string) (func(), error) {
			if syncCount++; syncCount == failingSync+1 {
				return nil, syscall.EIO
			}
			return nil, nil
		}
		if CreateDirectory(machine.Process().FS, path, 0o700) == nil {
			t.Fatalf("failure of sync %d was not reported", failingSync)
		}
		if err := CreateDirectory(machine.Process().FS, path, 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := machine.Disk.MountDurableCopy().Stat(path); err != nil {
			t.Errorf("after a failure of sync %d: %v", failingSync, err)
		}
	}
}
