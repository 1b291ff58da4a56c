package ecverify

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/big"
	"testing"

	"heliotrope.example/mtca/internal/sigverify/adx"
)

type testCurve struct {
	name  string
	curve elliptic.Curve
	parse func([]byte) (Key, error)
}

// testCurves has each curve with each arithmetic that the processor supports.
var testCurves = []testCurve{
	{"P-256", elliptic.P256(), ParseP256}, {"P-384", elliptic.P384(), ParseP384},
	{"P-256-ADX", elliptic.P256(), ParseP256WithADX}, {"P-384-ADX", elliptic.P384(), ParseP384WithADX},
}[:map[bool]int{false: 2, true: 4}[adx.IsSupported()]]

func mustParseKey(t testing.TB, parse func([]byte) (Key, error), private *ecdsa.PrivateKey) Key {
	t.Helper()
	encoded, _ := private.PublicKey.Bytes()
	key, err := parse(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// FuzzVerify constructs a valid signature for chosen multipliers u1 and u2 of the generator and the
// key, so that short inputs reach equal and opposite operands. It then compares every table size
// with crypto/ecdsa on that signature and on a changed one.
func FuzzVerify(f *testing.F) {
	values := [][]byte{{}, {1}, {2}, {3}, {0x80, 0}, []byte("a scalar that is as long as the order of the larger curve")}
	for _, private := range values[1:] {
		for index, u1 := range values {
			for _, u2 := range values[1:] {
				f.Add(private, u1, u2, uint8(index+len(u2)+int(private[0])), uint8(index))
			}
		}
	}
	f.Fuzz(func(t *testing.T, privateBytes, u1Bytes, u2Bytes []byte, flags, change uint8) {
		test := testCurves[flags&1]
		order, size := test.curve.Params().N, test.curve.Params().BitSize/8
		reduce := func(value *big.Int) *big.Int { return value.Mod(value, order) }
		multiply := func(a, b *big.Int) *big.Int { return reduce(new(big.Int).Mul(a, b)) }
		makeKey := func(value *big.Int) (*ecdsa.PrivateKey, error) {
			return ecdsa.ParseRawPrivateKey(test.curve, value.FillBytes(make([]byte, size)))
		}
		var scalars [3]*big.Int
		for index, encoded := range [][]byte{privateBytes, u1Bytes, u2Bytes} {
			if scalars[index] = new(big.Int).SetBytes(encoded); flags>>(index+1)&1 == 1 {
				scalars[index].Neg(scalars[index])
			}
			reduce(scalars[index])
		}
		private, err := makeKey(scalars[0])
		u1, u2 := scalars[1], scalars[2]
		if err != nil || u2.Sign() == 0 {
			return
		}
		r := big.NewInt(1) // if the sum is infinite
		if nonce, err := makeKey(reduce(new(big.Int).Add(u1, multiply(u2, scalars[0])))); err == nil {
			point, _ := nonce.PublicKey.Bytes()
			reduce(r.SetBytes(point[1 : 1+size]))
		}
		s := multiply(r, new(big.Int).ModInverse(u2, order))
		digest := multiply(u1, s).FillBytes(make([]byte, size))

		var keys []Key
		for _, variant := range testCurves {
			if variant.curve == test.curve {
				key := mustParseKey(t, variant.parse, private)
				keys = append(keys, key, key.WithTable(SmallTable), key.WithTable(LargeTable))
			}
		}
		for range 2 {
			expected := ecdsa.Verify(&private.PublicKey, digest, r, s)
			for index, key := range keys {
				if key.Verify(digest, r.Bytes(), s.Bytes()) != expected {
					t.Fatalf("variant %d, digest %x, r %x, s %x: expected %t", index, digest, r, s, expected)
				}
			}
			digest[int(change)%size] ^= 1
		}
	})
}

// An ordinary signature must not need the fallback to crypto/ecdsa, which would hide a defect.
func TestOrdinarySignaturesAvoidTheFallback(t *testing.T) {
	t.Run("P-256", func(t *testing.T) { checkAvoidsFallback(t, getP256()) })
	t.Run("P-384", func(t *testing.T) { checkAvoidsFallback(t, getP384()) })
	if adx.IsSupported() {
		t.Run("P-256-ADX", func(t *testing.T) { checkAvoidsFallback(t, getP256WithADX()) })
		t.Run("P-384-ADX", func(t *testing.T) { checkAvoidsFallback(t, getP384WithADX()) })
	}
}

func checkAvoidsFallback[P, T any](t *testing.T, c *curve[P, T]) {
	private, _ := ecdsa.GenerateKey(c.standard, rand.Reader)
	plain := mustParseKey(t, c.parseKey, private)
	for _, variant := range []Key{plain, plain.WithTable(SmallTable), plain.WithTable(LargeTable)} {
		variant.(*key[P, T]).encoded = nil // The fallback now rejects everything.
		for index := range 100 {
			digest := sha256.Sum256([]byte{byte(index)})
			r, s, _ := ecdsa.Sign(rand.Reader, private, digest[:])
			if !variant.Verify(digest[:], r.Bytes(), s.Bytes()) {
				t.Fatalf("a table of %d bytes rejects r %x, s %x", variant.TableBytes(), r, s)
			}
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, test := range testCurves {
		private, _ := ecdsa.GenerateKey(test.curve, rand.Reader)
		digest := sha256.Sum256(nil)
		var rs, ss [256]*big.Int
		var encoded [len(rs)][2][]byte
		for index := range rs {
			rs[index], ss[index], _ = ecdsa.Sign(rand.Reader, private, digest[:])
			encoded[index] = [2][]byte{rs[index].Bytes(), ss[index].Bytes()}
		}
		run := func(name string, operation func(index uint8) bool) {
			b.Run(fmt.Sprint(test.name, "/", name), func(b *testing.B) {
				b.ReportAllocs()
				for index := uint8(0); b.Loop(); index++ {
					if !operation(index) {
						b.Fatal("the operation failed")
					}
				}
			})
		}
		verifyWith := func(key Key) func(uint8) bool {
			return func(index uint8) bool { return key.Verify(digest[:], encoded[index][0], encoded[index][1]) }
		}
		key := mustParseKey(b, test.parse, private)
		run("standard", func(index uint8) bool { return ecdsa.Verify(&private.PublicKey, digest[:], rs[index], ss[index]) })
		run("no-table", verifyWith(key))
		run("small-table", verifyWith(key.WithTable(SmallTable)))
		run("large-table", verifyWith(key.WithTable(LargeTable)))
		run("build-small", func(uint8) bool { return key.WithTable(SmallTable).TableBytes() > 0 })
		run("build-large", func(uint8) bool { return key.WithTable(LargeTable).TableBytes() > 0 })
	}
}
