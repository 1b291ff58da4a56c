package ipfilter

import (
	"net/netip"
	"testing"
)

func TestCheck(t *testing.T) {
	allowed := []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16"), netip.MustParsePrefix("fd00:1::/32")}
	for text, expected := range map[string]bool{
		"1.1.1.1": true, "100.128.0.0": true, "172.32.0.0": true, "223.255.255.255": true, "2600::1": true,
		"::ffff:1.1.1.1": true, "10.1.2.3": true, "::ffff:10.1.2.3": true, "fd00:1::5": true,
		"0.0.0.0": false, "10.2.0.0": false, "100.127.255.255": false, "127.0.0.1": false, "169.254.0.1": false,
		"172.31.255.255": false, "192.168.0.1": false, "198.19.0.1": false, "224.0.0.1": false, "255.255.255.255": false,
		"::": false, "::1": false, "::ffff:127.0.0.1": false, "::127.0.0.1": false, "64:ff9b::7f00:1": false,
		"2001::1": false, "2001:db8::1": false, "2002:7f00:1::": false, "fd00:2::1": false, "fe80::1": false,
		"fec0::1": false, "ff02::1": false, "2600::1%eth0": false, "fd00:1::5%eth0": false,
	} {
		if err := Check(netip.MustParseAddr(text), allowed); (err == nil) != expected {
			t.Errorf("Check(%s) = %v, expected permitted = %t", text, err, expected)
		}
	}
	if Check(netip.Addr{}, allowed) == nil {
		t.Error("Check accepted the zero address")
	}
}
