package reader

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/mtc"
)

// crlCopier copies the CRLs that the sequencer announces, and serves them.
type crlCopier struct {
	config  *Config
	client  *sequencerClient
	storage *diskStorage

	current         atomic.Pointer[crlSet]
	announcedNumber atomic.Uint64 // the latest that the sequencer has announced
	storedNumber    uint64        // of the CRLs that were on the disk at the start, or 0
}

// crlSet contains the DER CRL of each partition.
type crlSet struct {
	number uint64
	// isFromDisk marks the set of an earlier run, whose number a restored sequencer may never exceed.
	isFromDisk bool
	partitions [sequencerapi.CRLPartitionCount][]byte
}

func (s *crlSet) isReplacedBy(number uint64) bool {
	return number > s.number || s.isFromDisk && number != s.number
}

// copyAnnounced replaces the CRLs if the sequencer has announced later ones.
func (c *crlCopier) copyAnnounced() error {
	copied := &crlSet{number: c.announcedNumber.Load()}
	if current := c.current.Load(); copied.number == 0 || current != nil && !current.isReplacedBy(copied.number) {
		return nil
	}
	var fetches errgroup.Group
	for partition := range copied.partitions {
		fetches.Go(func() error {
			var crl []byte
			for size := uint64(1); uint64(len(crl)) < size; {
				reply, err := callSequencer(c.client, sequencerapi.FetchCRL,
					&sequencerapi.CRLRequest{Number: copied.number, Partition: uint8(partition), Offset: uint64(len(crl))})
				if err != nil {
					return err
				}
				crl, size = append(crl, reply.Data...), reply.Size
			}
			copied.partitions[partition] = crl
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	err := c.storage.getStore().WriteCRLs(&sequencerapi.CRLSet{Number: copied.number, Partitions: copied.partitions[:]})
	c.current.Store(copied) // also if the disk is full
	return err
}

// load publishes the stored CRLs if they are the announced ones. Any others may be from an old disk.
func (c *crlCopier) load(announcedNumber uint64) {
	c.current.CompareAndSwap(nil, c.readStored(announcedNumber))
}

// readStored returns nil unless the stored CRLs have number.
func (c *crlCopier) readStored(number uint64) *crlSet {
	stored, err := c.storage.getStore().ReadCRLs()
	if err != nil {
		c.config.Logger.Warn("reading the stored CRLs failed", "error", err)
	} else if len(stored.Partitions) == sequencerapi.CRLPartitionCount && number == stored.Number {
		return &crlSet{number: stored.Number, isFromDisk: true, partitions: [sequencerapi.CRLPartitionCount][]byte(stored.Partitions)}
	}
	return nil
}

func (c *crlCopier) serve(name string) publichttp.Response {
	digits, hasSuffix := strings.CutSuffix(name, ".crl")
	partition, err := mtc.ParseDecimal(digits)
	if !hasSuffix || err != nil || partition >= sequencerapi.CRLPartitionCount {
		return publichttp.NewError(http.StatusNotFound, "CRLs are named 0.crl to "+strconv.Itoa(sequencerapi.CRLPartitionCount-1)+".crl")
	}
	crls := c.current.Load()
	if crls == nil {
		return publichttp.NewError(http.StatusServiceUnavailable, "the reader has not received the CRLs yet")
	}
	return publichttp.NewResponse("application/pkix-crl", cacheMutable, crls.partitions[partition])
}
