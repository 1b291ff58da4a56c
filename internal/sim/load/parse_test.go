package load

import (
	"bytes"
	"encoding/pem"
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func FuzzParseSite(f *testing.F) {
	f.Add(newSite(7, netip.MustParseAddr("127.1.2.3"), defectHang).listNames(2)[1], uint32(7), uint8(1))
	f.Add("a.test", uint32(math.MaxUint32), uint8(0))
	f.Fuzz(func(t *testing.T, name string, account uint32, defect uint8) {
		sites := []site{newSite(account, netip.MustParseAddr("10.0.0.255"), siteDefect(defect%3))}
		if parsed, ok := parseSite(name); ok {
			sites = append(sites, parsed)
		}
		for _, expected := range sites {
			for _, name := range expected.listNames(3) {
				if parsed, _ := parseSite(name); parsed != expected {
					t.Errorf("%s parses as %+v, expected %+v", name, parsed, expected)
				}
			}
		}
	})
}

func FuzzMix(f *testing.F) {
	f.Add("a=3, b,a=1")
	f.Add("a=0")
	f.Fuzz(func(t *testing.T, text string) {
		var mix Mix[string]
		if mix.UnmarshalText([]byte(text)) == nil && !strings.Contains(text, mix.Choose(rand.New(rand.NewPCG(0, 0)))) {
			t.Errorf("%q gave a choice that it does not contain", text)
		}
	})
}

func TestMixFollowsWeights(t *testing.T) {
	var mix Mix[string]
	if err := mix.UnmarshalText([]byte("b,a=3")); err != nil || mix.String() != "a=3,b=1" {
		t.Fatalf("mix is %v, error %v", mix, err)
	}
	counts, random := map[string]int{}, rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		counts[mix.Choose(random)]++
	}
	if counts["a"] < 7300 || counts["a"] > 7700 {
		t.Errorf("counts are %v, expected about 7500 of a", counts)
	}
}

func TestQuantilesCountMisses(t *testing.T) {
	histogram := Histogram{}
	for index := range 990 {
		histogram.AddLatency(time.Duration(index+1) * 10 * time.Millisecond)
	}
	for quantile, expected := range map[float64]float64{0.5: 5, 0.99: 9.9} {
		if actual := *histogram.ComputeQuantile(quantile, 10); actual < expected || actual > expected*bucketGrowth {
			t.Errorf("quantile %v is %v, expected %v", quantile, actual, expected)
		}
	}
	if actual := histogram.ComputeQuantile(0.99, 11); actual != nil {
		t.Errorf("p99 with more than 1%% misses is %v", *actual)
	}
}

func FuzzDecodeCertificate(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xfb}, 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: data})
		if decoded, err := decodeCertificate(encoded); err != nil || !bytes.Equal(decoded, data) {
			t.Errorf("%q decodes as %x, error %v", encoded, decoded, err)
		}
		if _, err := decodeCertificate(encoded[:len(encoded)-2]); err == nil {
			t.Error("a truncated certificate was accepted")
		}
		if decoded, err := decodeCertificate(data); err == nil && len(decoded) >= len(data) {
			t.Errorf("%q decodes as %x", data, decoded)
		}
	})
}

func TestRoleIsTheNodeNameWithoutItsNumbers(t *testing.T) {
	for name, expected := range map[string]string{
		"shard-1-2": "shard", "frontend-10": "frontend", "wal-archive-1": "wal-archive", "wal-archive": "wal-archive", "server": "server",
	} {
		if role := FindRole(name); role != expected {
			t.Errorf("FindRole(%q) = %q, expected %q", name, role, expected)
		}
	}
}
