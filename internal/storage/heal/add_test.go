package heal

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAMachinesTextsAreChecked(t *testing.T) {
	long := strings.Repeat("x", 2000)
	for machine, isSound := range map[Machine]bool{
		{Host: "db-7.example.net", Rack: "row 1"}:     true,
		{Host: "2001:db8::7", Rack: "1"}:              true,
		{Host: "../up", Rack: "1"}:                    false,
		{Host: "https://db7:9400", Rack: "1"}:         false,
		{Host: "db7:9400", Rack: "1"}:                 false,
		{Host: long, Rack: "1"}:                       false,
		{Host: "db7", Rack: long}:                     false,
		{Host: "db7", Rack: "1", DataDir: "/" + long}: false,
	} {
		machine.Storage = 1
		if err := newFleet(1, 1).give(Add(machine)); (err == nil) != isSound {
			t.Errorf("adding %.20q in rack %.20q at %.20q gives %v", machine.Host, machine.Rack, machine.DataDir, err)
		}
	}
}

func TestAMachineIsAddedOnlyToASite(t *testing.T) {
	for machine, isSound := range map[Machine]bool{
		{Rack: "2", Counts: topology.Counts{Storage: 1}}: true,
		{Rack: "3", Counts: topology.Counts{Storage: 1}}: false,
		{Counts: topology.Counts{Storage: 1}}:            false,
		{Rack: "3", Counts: topology.Counts{Roots: 1}}:   false,
		{Counts: topology.Counts{Roots: 1}}:              true,
	} {
		machine.Host = "db7"
		if err := newFleetInSites(1, 1).give(Add(machine)); (err == nil) != isSound {
			t.Errorf("adding %+v gives %v", machine, err)
		}
	}
}
