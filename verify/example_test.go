package verify_test

import (
	"errors"
	"fmt"
	"log"
	"os"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/verify"
)

// The standalone form needs only the trust configuration. The landmark-relative form also needs a snapshot.
func Example() {
	_, stop := testlog.StartExample() // writes the files that "mtca request" and "mtca snapshot" would
	defer stop()

	trust, err := verify.LoadTrust("trust.json")
	if err != nil {
		log.Panic(err)
	}
	verifier, err := verify.NewVerifier(trust, nil)
	if err != nil {
		log.Panic(err)
	}
	printResult(verifier, "standalone.pem", "example.test")
	printResult(verifier, "standalone.pem", "other.test")
	printResult(verifier, "landmark.pem", "example.test")

	snapshot, err := verify.LoadSnapshot("snapshot.json")
	if err != nil {
		log.Panic(err)
	}
	if err := verifier.SetSnapshot(snapshot); err != nil {
		log.Panic(err)
	}
	printResult(verifier, "landmark.pem", "example.test")
	// Output:
	// standalone.pem: valid, cosigned by 3 mirrors
	// standalone.pem: not for other.test
	// landmark.pem: needs a newer snapshot
	// landmark.pem: valid, in landmark 1
}

func printResult(verifier *verify.Verifier, path, name string) {
	text, err := os.ReadFile(path)
	if err != nil {
		log.Panic(err)
	}
	certificates, err := verify.DecodeCertificates(text)
	if err != nil {
		log.Panic(err)
	}
	switch result, err := verifier.Verify(certificates[0], verify.Options{Name: name}); {
	case errors.Is(err, verify.ErrName):
		fmt.Printf("%s: not for %s\n", path, name)
	case errors.Is(err, verify.ErrUnknownLandmark):
		fmt.Printf("%s: needs a newer snapshot\n", path)
	case err != nil:
		fmt.Printf("%s: invalid: %v\n", path, err)
	case result.LandmarkRelative:
		fmt.Printf("%s: valid, in landmark %d\n", path, result.Landmark)
	default:
		fmt.Printf("%s: valid, cosigned by %d mirrors\n", path, len(result.Mirrors))
	}
}
