package tuning

import "testing"

func TestProbeReturnsWhileOpenAndAfterClose(t *testing.T) {
	probe, err := NewProbe()
	if err != nil {
		t.Fatal(err)
	}
	probe.WaitForCPU()
	if err := probe.Close(); err != nil {
		t.Fatal(err)
	}
	probe.WaitForCPU()
	if _, open := <-probe.received; open {
		t.Error("the probe's goroutine is still running")
	}
}
