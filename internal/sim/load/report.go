package load

import (
	"cmp"
	"encoding/json/v2"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

const reportVersion = 1

// Report is the result of one or more generators. Summary and the timeline's quantiles are derived
// from the other fields, which merge without loss unless their comment says otherwise.
type Report struct {
	Version int     `json:"version"`
	Summary Summary `json:"summary"`
	// Commands contains the command line of each generator.
	Commands []string `json:"commands,omitempty"`
	// Start is when the warm-up started. All times count from it.
	Start           time.Time `json:"start"`
	WarmUpSeconds   float64   `json:"warm_up_seconds"`
	DurationSeconds float64   `json:"duration_seconds"`
	// ProofsVerified is false if only names, keys and validity periods were checked.
	ProofsVerified bool `json:"proofs_verified"`

	// Delivered counts the certificates that arrived during the measurement.
	Delivered int64 `json:"delivered"`
	// Orders, Failing and Flood are the orders that were scheduled during the measurement: the valid ones, those
	// with a wrong challenge response or a hanging site, and those of the flooding account.
	Orders  Tally `json:"orders"`
	Failing Tally `json:"failing"`
	Flood   Tally `json:"flood"`
	// Clients divides Orders. WithoutPauses is Orders less the time that clients sleep whatever the server says.
	Clients       map[ClientType]*Tally `json:"clients"`
	WithoutPauses Tally                 `json:"orders_without_client_pauses"`
	Phases        Phases                `json:"phases"`
	// Observer are the valid orders of a separate process with a low rate; see AddObserver.
	Observer Tally `json:"observer"`
	// Renewals counts the orders that renew a certificate. Unprepared counts those for which the setup had
	// left no account or certificate, so that they registered an account or were no renewal.
	Renewals   int64 `json:"renewals"`
	Unprepared int64 `json:"unprepared"`
	// RenewalInfo counts the requests for renewal information, and Retentions the certificates that were kept for
	// Workload.RenewAfter. In both, OutcomeIssued means success.
	RenewalInfo Tally `json:"renewal_information"`
	Retentions  Tally `json:"retentions"`
	// ReusedAuthorizations counts those that the server created with status ready.
	ReusedAuthorizations int64 `json:"reused_authorizations"`
	// Landmarks are the fetches of landmark-relative certificates, timed from the standalone one.
	Landmarks Tally `json:"landmarks"`
	// WrongResponses counts OutcomeWrong over the whole run, warm-up and landmarks included.
	WrongResponses int64 `json:"wrong_answers"`
	// Examples contains the first error of each outcome.
	Examples map[Outcome]string `json:"examples,omitempty"`
	// A merged report has the gaps of the generator whose longest gap is longest.
	LongestGapSeconds float64 `json:"longest_gap_seconds"`
	Gaps              []Gap   `json:"gaps,omitempty"`

	Traffic Traffic `json:"traffic"`
	// VerifyUnit is the CPU time in microseconds of one crypto/ecdsa P-256 verification before the load
	// starts, and LoadedVerifyUnit during it, when it shares a core's threads and caches. Costs are
	// divided by the smaller, which never understates them. A merged report has the smallest of each.
	VerifyUnit       float64 `json:"verify_unit_microseconds"`
	LoadedVerifyUnit float64 `json:"loaded_verify_unit_microseconds"`
	// Nodes is keyed by node name, such as frontend-1.
	Nodes    map[string]*NodeUsage `json:"nodes"`
	Timeline []Second              `json:"timeline"`
}

// Traffic is what subscribers exchanged with the server during the measurement.
type Traffic struct {
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	Requests      int64 `json:"requests"`
	Connections   int64 `json:"connections"`
	// RequestTimeouts counts unanswered requests, and LongestRequestSeconds is the longest one with a response.
	RequestTimeouts       int64   `json:"request_timeouts"`
	LongestRequestSeconds float64 `json:"longest_request_seconds"`
	// Rejections counts the responses with status 429 or 503, other than to a GET or a probe, and Resets the connections that the
	// server reset before the end of their handshake. Both include those after which the order succeeded.
	Rejections     int64  `json:"refusals"`
	Resets         int64  `json:"resets"`
	FirstRejection string `json:"first_refusal,omitempty"`
	// RejectionReasons divides Rejections by endpoint and cause.
	RejectionReasons map[string]int64 `json:"refusal_reasons,omitempty"`
	// MissingRetryAfter counts the responses with status 429 or 503 without Retry-After.
	MissingRetryAfter int64 `json:"missing_retry_after"`
}

// Summary contains the headline figures. Latencies are in seconds from the scheduled arrival.
type Summary struct {
	OfferedPerSecond      float64 `json:"offered_per_second"`
	CertificatesPerSecond float64 `json:"certificates_per_second"`
	Misses                int64   `json:"misses"`
	// GeneratorMisses is the part of Misses with OutcomeDropped. It says nothing about the server.
	GeneratorMisses int64 `json:"generator_misses"`
	// P50, P99 and P999 count a miss, of Report.Failing too, as infinitely slow, and are null if they fall on one.
	P50  *float64 `json:"p50_seconds"`
	P99  *float64 `json:"p99_seconds"`
	P999 *float64 `json:"p999_seconds"`
	// Max is the slowest issued order.
	Max *float64 `json:"max_seconds"`
	// WithinTarget is the fraction of orders, expected failures aside, that were issued within 10 s.
	WithinTarget float64 `json:"fraction_within_10_seconds"`
	// Lag is the largest Second.Lag of the measurement.
	Lag float64 `json:"generator_lag_seconds"`
	// Server is the sum of all Roles except the generator.
	Server RoleUsage            `json:"server"`
	Roles  map[string]RoleUsage `json:"roles"`
}

// RoleUsage is the cost of all nodes with one role.
type RoleUsage struct {
	Nodes int     `json:"nodes"`
	Cores float64 `json:"cores"`
	// Microseconds and VerifyUnits are CPU time per delivered certificate.
	Microseconds float64 `json:"microseconds_per_certificate"`
	VerifyUnits  float64 `json:"verify_units_per_certificate"`
	// PeakMemoryBytes is the largest resident set of one node.
	PeakMemoryBytes int64 `json:"peak_memory_bytes"`
}

func newReport(start time.Time) *Report {
	return &Report{
		Version: reportVersion, Start: start, Orders: newTally(), Flood: newTally(), Landmarks: newTally(),
		Observer: newTally(), Failing: newTally(), WithoutPauses: newTally(), RenewalInfo: newTally(), Retentions: newTally(), Clients: map[ClientType]*Tally{},
		Phases: newPhases(), Traffic: Traffic{RejectionReasons: map[string]int64{}}, Examples: map[Outcome]string{}, Nodes: map[string]*NodeUsage{},
	}
}

func (r *Report) findSecond(index int) *Second {
	for len(r.Timeline) <= index {
		r.Timeline = append(r.Timeline, Second{Orders: newTally()})
	}
	return &r.Timeline[index]
}

func (r *Report) findClient(clientType ClientType) *Tally {
	if r.Clients[clientType] == nil {
		r.Clients[clientType] = new(newTally())
	}
	return r.Clients[clientType]
}

// summarize computes the derived fields.
func (r *Report) summarize() {
	for index := range r.Timeline {
		second := &r.Timeline[index]
		second.P50 = second.Orders.Latencies.ComputeQuantile(0.5, second.Orders.CountMisses())
		second.P99 = second.Orders.Latencies.ComputeQuantile(0.99, second.Orders.CountMisses())
	}
	issued, misses := r.Orders.Outcomes[OutcomeIssued], r.Orders.CountMisses()+r.Failing.CountMisses()
	r.Summary = Summary{
		OfferedPerSecond:      divideOrZero(float64(sumValues(r.Orders.Outcomes)+sumValues(r.Failing.Outcomes)+sumValues(r.Flood.Outcomes)), r.DurationSeconds),
		CertificatesPerSecond: divideOrZero(float64(r.Delivered), r.DurationSeconds),
		Misses:                misses,
		GeneratorMisses:       r.Orders.Outcomes[OutcomeDropped] + r.Failing.Outcomes[OutcomeDropped],
		P50:                   r.Orders.Latencies.ComputeQuantile(0.5, misses),
		P99:                   r.Orders.Latencies.ComputeQuantile(0.99, misses),
		P999:                  r.Orders.Latencies.ComputeQuantile(0.999, misses),
		Max:                   r.Orders.Latencies.ComputeQuantile(1, 0),
		WithinTarget:          divideOrZero(float64(issued-r.Orders.Late), float64(issued+misses)),
		Roles:                 map[string]RoleUsage{},
	}
	for _, second := range r.Timeline[min(max(int(r.WarmUpSeconds), 0), len(r.Timeline)):] {
		r.Summary.Lag = max(r.Summary.Lag, second.Lag)
	}
	for name, node := range r.Nodes {
		role := FindRole(name)
		r.Summary.Roles[role] = r.addUsage(r.Summary.Roles[role], node)
		if role != GeneratorRole {
			r.Summary.Server = r.addUsage(r.Summary.Server, node)
		}
	}
}

func (r *Report) addUsage(usage RoleUsage, node *NodeUsage) RoleUsage {
	usage.Nodes++
	usage.Cores += divideOrZero(node.CPUSeconds, r.DurationSeconds)
	usage.Microseconds += divideOrZero(node.CPUSeconds*1e6, float64(r.Delivered))
	usage.VerifyUnits = divideOrZero(usage.Microseconds, min(r.VerifyUnit, r.LoadedVerifyUnit))
	for _, sample := range node.Memory {
		usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, sample.Bytes)
	}
	return usage
}

// divideOrZero returns 0 for a zero divisor, because JSON has no infinity.
func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

// MergeReports combines the reports, at least one, of generators that ran at the same time. A node
// that several of them measured counts once.
func MergeReports(reports []*Report) (*Report, error) {
	first := reports[0]
	merged := newReport(first.Start)
	merged.WarmUpSeconds, merged.ProofsVerified = first.WarmUpSeconds, true
	merged.VerifyUnit, merged.LoadedVerifyUnit = first.VerifyUnit, first.LoadedVerifyUnit
	for index, report := range reports {
		if !report.Start.Equal(first.Start) || report.WarmUpSeconds != first.WarmUpSeconds {
			return nil, fmt.Errorf("report %d starts at %v with %v s of warm-up, and report 1 at %v with %v s; use the same --start-at and --warm-up",
				index+1, report.Start, report.WarmUpSeconds, first.Start, first.WarmUpSeconds)
		}
		for name := range report.Nodes {
			if FindRole(name) == GeneratorRole && merged.Nodes[name] != nil {
				return nil, fmt.Errorf("report %d repeats %s; give each generator its own --instance", index+1, name)
			}
		}
		merged.addReport(report)
	}
	merged.summarize()
	return merged, nil
}

func (r *Report) addReport(other *Report) {
	r.Commands = slices.Concat(r.Commands, other.Commands)
	r.DurationSeconds = max(r.DurationSeconds, other.DurationSeconds)
	r.ProofsVerified = r.ProofsVerified && other.ProofsVerified
	r.Delivered += other.Delivered
	r.Orders.addTally(other.Orders)
	r.Failing.addTally(other.Failing)
	r.Flood.addTally(other.Flood)
	for clientType, tally := range other.Clients {
		r.findClient(clientType).addTally(*cmp.Or(tally, &Tally{}))
	}
	r.WithoutPauses.addTally(other.WithoutPauses)
	r.Phases.addPhases(other.Phases)
	r.Observer.addTally(other.Observer)
	r.RenewalInfo.addTally(other.RenewalInfo)
	r.Retentions.addTally(other.Retentions)
	r.Renewals += other.Renewals
	r.Unprepared += other.Unprepared
	r.Landmarks.addTally(other.Landmarks)
	r.ReusedAuthorizations += other.ReusedAuthorizations
	r.WrongResponses += other.WrongResponses
	maps.Copy(r.Examples, other.Examples)
	if other.LongestGapSeconds > r.LongestGapSeconds {
		r.LongestGapSeconds, r.Gaps = other.LongestGapSeconds, other.Gaps
	}
	r.Traffic.SentBytes += other.Traffic.SentBytes
	r.Traffic.ReceivedBytes += other.Traffic.ReceivedBytes
	r.Traffic.Requests += other.Traffic.Requests
	r.Traffic.Connections += other.Traffic.Connections
	r.Traffic.RequestTimeouts += other.Traffic.RequestTimeouts
	r.Traffic.Rejections += other.Traffic.Rejections
	addCounts(r.Traffic.RejectionReasons, other.Traffic.RejectionReasons)
	r.Traffic.FirstRejection = cmp.Or(r.Traffic.FirstRejection, other.Traffic.FirstRejection)
	r.Traffic.Resets += other.Traffic.Resets
	r.Traffic.MissingRetryAfter += other.Traffic.MissingRetryAfter
	r.Traffic.LongestRequestSeconds = max(r.Traffic.LongestRequestSeconds, other.Traffic.LongestRequestSeconds)
	r.VerifyUnit, r.LoadedVerifyUnit = min(r.VerifyUnit, other.VerifyUnit), min(r.LoadedVerifyUnit, other.LoadedVerifyUnit)
	for name, node := range other.Nodes {
		r.Nodes[name] = cmp.Or(r.Nodes[name], node)
	}
	for index, second := range other.Timeline {
		sum := r.findSecond(index)
		sum.Delivered += second.Delivered
		sum.Orders.addTally(second.Orders)
		sum.Lag, sum.ObserverMax = max(sum.Lag, second.Lag), max(sum.ObserverMax, second.ObserverMax)
		sum.ObserverMisses += second.ObserverMisses
	}
}

// AddObserver adds the orders that another generator, which ran before, during and after r, scheduled in r's time.
// They are aligned to the nearest second.
func (r *Report) AddObserver(observer *Report) {
	r.WrongResponses += observer.WrongResponses
	if example := observer.Examples[OutcomeWrong]; example != "" {
		r.Examples[OutcomeWrong] = example
	}
	offset := int(r.Start.Sub(observer.Start).Round(time.Second) / time.Second)
	for index := max(-offset, 0); index < len(r.Timeline) && index+offset < len(observer.Timeline); index++ {
		orders, second := observer.Timeline[index+offset].Orders, &r.Timeline[index]
		second.ObserverMisses = orders.CountMisses()
		if slowest := orders.Latencies.ComputeQuantile(1, 0); slowest != nil {
			second.ObserverMax = *slowest
		}
		if elapsed := float64(index) - r.WarmUpSeconds; elapsed >= 0 && elapsed < r.DurationSeconds {
			r.Observer.addTally(orders)
		}
	}
}

// ReadReport reads a Report in JSON.
func ReadReport(path string) (*Report, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return nil, fmt.Errorf("parse report %s: %w", path, err)
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("report %s has version %d, expected %d", path, report.Version, reportVersion)
	}
	for name, node := range report.Nodes {
		if node == nil {
			return nil, fmt.Errorf("report %s has null for node %q", path, name)
		}
	}
	return &report, nil
}
