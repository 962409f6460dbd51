package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestEtcdEndpointsAreValidated(t *testing.T) {
	for endpoint, isValid := range map[string]bool{
		"http://127.0.0.1:2379": true, "https://[::1]:2379/": true, "localhost:2379": true, "unix:///run/etcd.sock": true,
		"": false, "http://127.0.0.1:99999": false, "http://127.0.0.1": false, "ftp://127.0.0.1:2379": false,
		"http://127.0.0.1:2379,http://127.0.0.1:2479": false,
		"http://etcd.invalid:2379":                    false, // It needs users and TLS.
	} {
		cluster := New("")
		cluster.EtcdEndpoints = []string{endpoint}
		for index := range 3 {
			cluster.AppendNode(fmt.Sprint("127.0.0.", index+1))
		}
		if err := cluster.Validate(); isValid && err != nil || !isValid && !strings.Contains(fmt.Sprint(err), "etcd_endpoints[0]") {
			t.Errorf("endpoint %q: error %v, expected validity %t", endpoint, err, isValid)
		}
	}
}
