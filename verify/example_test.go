package verify_test

import (
	"fmt"
	"log"
	"os"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/verify"
)

// A standalone certificate needs only the trust file. Package logclient has an example with a snapshot.
func ExampleVerifier_Verify() {
	example := testlog.StartExample()
	defer example.Close()

	trust, err := verify.LoadTrust(example.TrustPath)
	if err != nil {
		log.Panic(err)
	}
	verifier, err := verify.NewVerifier(trust, nil)
	if err != nil {
		log.Panic(err)
	}
	text, err := os.ReadFile(example.CertificatePath)
	if err != nil {
		log.Panic(err)
	}
	certificates, err := verify.DecodeCertificates(text)
	if err != nil {
		log.Panic(err)
	}

	result, err := verifier.Verify(certificates[0], verify.Options{Name: "example.test"})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("index", result.Serial.Index(), "is cosigned by", result.Mirrors)
	_, err = verifier.Verify(certificates[0], verify.Options{Name: "bank.test"})
	fmt.Println("valid for bank.test:", err == nil)
	// Output:
	// index 99 is cosigned by [32473.2.1 32473.2.2 32473.2.3]
	// valid for bank.test: false
}
