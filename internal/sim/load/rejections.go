package load

import (
	"encoding/json/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"heliotrope.example/mtca/internal/acme"
)

// maxReasonCount bounds the reasons of a server whose details differ for each request.
const maxReasonCount, otherReason = 100, "other"

// rejectionReasons counts rejections by their endpoint and cause. It is safe for concurrent use.
type rejectionReasons struct {
	mutex  sync.Mutex
	counts map[string]int64
}

// describeRejection omits the detail of a rate limit, which names a domain or an account.
func describeRejection(requestURL string, status int, body []byte) string {
	var endpoint string
	if parsed, err := url.Parse(requestURL); err == nil {
		endpoint, _, _ = strings.Cut(strings.TrimPrefix(parsed.Path, "/"), "/")
	}
	var problem acme.Problem
	if status == http.StatusTooManyRequests || json.Unmarshal(body, &problem) != nil {
		problem.Detail = http.StatusText(status)
	}
	return endpoint + ": " + problem.Detail
}

func (r *rejectionReasons) addReason(reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts == nil {
		r.counts = map[string]int64{}
	}
	if r.counts[reason] == 0 && len(r.counts) >= maxReasonCount {
		reason = otherReason
	}
	r.counts[reason]++
}

// takeCounts returns the counts and resets them.
func (r *rejectionReasons) takeCounts() (counts map[string]int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.counts = r.counts, nil
	return counts
}
