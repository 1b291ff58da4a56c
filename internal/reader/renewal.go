package reader

import (
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/mtc"
)

// handleGetRenewalStatus calls a serial number unknown under the same condition as handleGetStatus.
func (r *Reader) handleGetRenewalStatus(request *readerapi.SerialRequest, reply func(*readerapi.RenewalStatus, error)) {
	serial := request.Serial
	r.waitForView(r.lookupWaiters, func(v *view) bool { return v.hasSerial(serial) }, func(v *view) {
		switch {
		case r.mayLack(v, serial):
			reply(nil, errCatchingUp)
		case !v.hasSerial(serial):
			reply(&readerapi.RenewalStatus{}, nil)
		case isExpired(v.head.Logs, serial): // The entry may be pruned or archived.
			reply(&readerapi.RenewalStatus{IsFound: true, IsExpired: true}, nil)
		default:
			enqueueRead(r.lookupJobs, reply, func() (*readerapi.RenewalStatus, error) { return r.readRenewalStatus(v, serial) })
		}
	})
}

func (r *Reader) readRenewalStatus(v *view, serial mtc.Serial) (*readerapi.RenewalStatus, error) {
	period, err := r.readValidity(v, serial)
	if err != nil || period == (validityPeriod{}) {
		return &readerapi.RenewalStatus{}, err
	}
	return &readerapi.RenewalStatus{
		IsFound: true, NotBefore: period.notBefore, NotAfter: period.notAfter, Status: *r.getRevocationStatus(v, serial),
	}, nil
}
