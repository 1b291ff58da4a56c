package activity

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Report Interval

const bucketCount = 70

// Report holds intervals in no particular order.
type Report struct{ Intervals []Interval }

// Interval is a histogram of the latencies of the certificates that were delivered in IntervalSeconds.
type Interval struct {
	Number int64 // the Unix time of its start, divided by IntervalSeconds
	Counts [bucketCount]uint32
}
