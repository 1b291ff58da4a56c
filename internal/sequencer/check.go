package sequencer

import (
	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/logstore"
)

// ReadTargets returns what the log store of a stopped replica must hold for its state database.
func ReadTargets(database pebble.Reader) ([]logstore.Target, error) {
	loaded, err := new(machine).readState(database)
	if err != nil {
		return nil, err
	}
	return loaded.listTargets(), nil
}
