// Package bundlecompression compares ways to compress entry bundles. See
// journal/tile-store-compression.md.
package bundlecompression

import (
	"bytes"
	standardgzip "compress/gzip"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

func BenchmarkCompress(b *testing.B) {
	const bundleCount = 256
	caID, _ := mtc.ParseTrustAnchorID("32473.1")
	source, err := loggen.NewEntrySource(caID, bundleCount*tilestore.TileWidth, time.Now())
	if err != nil {
		b.Fatal(err)
	}
	var bundles [][]byte
	for tile := range uint64(bundleCount) {
		entries := source.Generate(&loggen.EntryBuffer{}, tile*tilestore.TileWidth, (tile+1)*tilestore.TileWidth)
		bundles = append(bundles, tilestore.EncodeBundle(nil, entries))
	}
	run := func(name string, writer compressor, err error) {
		b.Run(name, func(b *testing.B) {
			if err != nil {
				b.Fatal(err)
			}
			var output bytes.Buffer
			var outputSize int
			for i := 0; b.Loop(); i++ {
				output.Reset()
				writer.Reset(&output)
				if _, err := writer.Write(bundles[i%bundleCount]); err != nil || writer.Close() != nil {
					b.Fatal("compression failed")
				}
				outputSize += output.Len()
			}
			entryCount := float64(b.N * tilestore.TileWidth)
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/entryCount, "ns/entry")
			b.ReportMetric(float64(outputSize)/entryCount, "B/entry")
		})
	}
	for _, level := range []int{gzip.NoCompression, gzip.HuffmanOnly, gzip.StatelessCompression, 1, 2, 3, 5, 6, 9} {
		writer, err := gzip.NewWriterLevel(nil, level)
		run(fmt.Sprint("klauspost-gzip/level=", level), writer, err)
	}
	for _, level := range []int{1, 6} {
		writer, err := standardgzip.NewWriterLevel(nil, level)
		run(fmt.Sprint("standard-gzip/level=", level), writer, err)
	}
	writer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	run("zstd/fastest", writer, err)
}
