package quota

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
)

func TestCountsOutlastTheRetirementOfBothOwners(t *testing.T) {
	const subjectCount = 40
	for name, retire := range map[string]func(c *testCluster, number int){
		"stopped gracefully, with no reload in between": func(c *testCluster, number int) {
			c.frontends[number].HandOver(context.Background(), true)
			c.stop(number)
		},
		"dead, and retired one at a time": func(c *testCluster, number int) {
			c.retire(number)
			for _, limiter := range c.listRunning() {
				limiter.HandOver(context.Background(), false)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limits := NewDefaultLimits()
				limits.CertificatesPerDomain.Count = 2
				c := newTestCluster(limits, 4)
				last := c.frontends[3]
				for index := range subjectCount {
					last.Charge(CertificatesPerDomain, fmt.Sprint(index))
				}
				for number := range 3 {
					retire(c, number)
				}
				for index := range subjectCount {
					isLimitedEarly := last.Check(CertificatesPerDomain, fmt.Sprint(index)) != nil
					if last.Charge(CertificatesPerDomain, fmt.Sprint(index)); isLimitedEarly || last.Check(CertificatesPerDomain, fmt.Sprint(index)) == nil {
						t.Errorf("subject %d does not reach its limit of 2 with the second charge", index)
					}
				}
			})
		})
	}
}
