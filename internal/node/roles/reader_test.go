package roles

import (
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/reader"
)

func TestReaderWithoutCRLsIsNotReady(t *testing.T) {
	without, with := describeReaderStatus(reader.Status{Ready: true}), describeReaderStatus(reader.Status{Ready: true, CRLNumber: 1})
	if without.Ready || !strings.Contains(without.Reason, "CRLs") || !with.Ready {
		t.Errorf("the status is %+v without CRLs, and %+v with them", without, with)
	}
}
