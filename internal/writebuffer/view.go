package writebuffer

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// View is a Reader for one goroutine.
type View struct {
	layers [2]layerView // the newer first
	bounds *keyBounds   // of Flushed, or nil
	files  *fileSet     // of the database below layers, or nil
	// Flushed is missing some of the view's writes and deletions.
	Flushed pebble.Reader
}

// Get implements Reader.
func (v View) Get(key []byte) ([]byte, error) {
	for _, layer := range v.layers {
		if value, isDecided := layer.findValue(key); isDecided {
			return value, nil
		}
	}
	if v.bounds.excludes(key) {
		return nil, nil
	}
	if v.files != nil {
		if value, err := v.files.findValue(key); err == nil {
			return value, nil
		}
	}
	value, closer, err := v.Flushed.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// Scan implements Reader.
func (v View) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	if tableEnd := []byte{lower[0] + 1}; bytes.Compare(tableEnd, upper) < 0 {
		upper = tableEnd
	}
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	if v.bounds.excludes(lower) {
		return v.mergeLayers(nil, lower, upper, visit)
	}
	iterator, err := v.Flushed.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	return errors.Join(v.mergeLayers(iterator, lower, upper, visit), iterator.Close())
}

// FindKeyBound implements Reader.
func (v View) FindKeyBound(firstByte byte) ([]byte, error) {
	bound, _, err := findLastRecord(v.Flushed, firstByte)
	for _, layer := range v.layers {
		all, _ := layer.openTable(firstByte)
		for _, a := range all.addresses {
			if key := all.chunks.readKey(a); bytes.Compare(key, bound) > 0 {
				bound = key
			}
		}
	}
	return bound, err
}

// findLastRecord returns the highest key of database that starts with firstByte, or nil, and its value.
func findLastRecord(database pebble.Reader, firstByte byte) (key, value []byte, err error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{firstByte}, UpperBound: []byte{firstByte + 1}})
	if err != nil {
		return nil, nil, err
	}
	if iterator.Last() {
		key, value = bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())
	}
	return key, value, iterator.Close()
}

// mergeLayers visits the records of the layers and of iterator, which may be nil.
func (v View) mergeLayers(iterator *pebble.Iterator, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	cursors := [2]cursor{v.layers[0].seekRange(lower, upper), v.layers[1].seekRange(lower, upper)}
	hasFlushed := iterator != nil && iterator.First()
	for {
		var key, value []byte
		source := len(cursors) // the index of the newest cursor that has key
		if hasFlushed {
			key = iterator.Key()
		} else if iterator != nil && iterator.Error() != nil {
			return iterator.Error()
		}
		for i := len(cursors) - 1; i >= 0; i-- {
			if candidate := cursors[i].peek(); candidate.key != nil && (key == nil || bytes.Compare(candidate.key, key) <= 0) {
				key, value, source = candidate.key, candidate.value, i
			}
		}
		if key == nil {
			return nil
		}
		var hiding *deletion
		for i := range cursors {
			if i < source && hiding == nil {
				hiding = findDeletion(cursors[i].deletions, key, 0)
			}
			if bytes.Equal(cursors[i].peek().key, key) {
				cursors[i].advance()
			}
		}
		isFlushed := hasFlushed && bytes.Equal(iterator.Key(), key)
		if hiding != nil {
			if isFlushed {
				hasFlushed = iterator.SeekGE(hiding.upper)
			}
			continue
		}
		if source == len(cursors) {
			var err error
			if value, err = iterator.ValueAndErr(); err != nil {
				return err
			}
		}
		if value != nil || source == len(cursors) {
			if more, err := visit(key, value); !more || err != nil {
				return err
			}
		}
		if isFlushed {
			hasFlushed = iterator.Next()
		}
	}
}
