package activity

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Report Interval

const bucketCount = 70

// Report contains intervals in no particular order.
type Report struct {
	Intervals []Interval
	// FirstComplete is the number of the first interval that began after the start of the replica.
	FirstComplete int64
}

// Interval is a histogram of the latencies of the certificates that were issued in IntervalSeconds.
type Interval struct {
	Number int64 // the Unix time of its start, divided by IntervalSeconds
	Counts [bucketCount]uint32
}
