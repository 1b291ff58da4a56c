package call

import (
	"math/rand/v2"
	"net/http"

	"heliotrope.example/mtca/internal/acme"
)

// NewNotFound returns the problem with status 404 for object.
func NewNotFound(object string) *acme.Problem {
	return acme.NewProblem(acme.Malformed, "%s not found", object).WithStatus(http.StatusNotFound)
}

// sampleRetryAfterSeconds spreads Retry-After, so that rejected clients do not return together.
func sampleRetryAfterSeconds() int { return 2 + rand.IntN(4) }

// NewUnavailable returns a problem with status 503, after which the client can repeat its request.
func NewUnavailable(detail string) *acme.Problem {
	problem := acme.NewProblem(acme.ServerInternal, "%s; retry later", detail).WithStatus(http.StatusServiceUnavailable)
	problem.RetryAfterSeconds = sampleRetryAfterSeconds()
	return problem
}
