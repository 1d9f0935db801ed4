package mesh

import (
	"slices"
	"testing"
	"time"
)

func TestManyOfOneKindHideNoOther(t *testing.T) {
	var all []Diagnosis
	for id := range uint16(100) {
		all = append(all, Diagnosis{Code: "warning", Subject: HostSubject(Host{ID: id})})
	}
	stall := Diagnosis{Code: "stall"}
	all = slices.Insert(all, 70, stall)
	var findings Findings
	for _, d := range all {
		findings.Raise(time.Time{}, d)
	}
	for name, list := range map[string][]Diagnosis{"merged": MergeDiagnoses(nil, all), "raised": findings.Standing(time.Time{})} {
		if len(list) != MaxDiagnoses || !slices.Contains(list, stall) {
			t.Errorf("%s, they are %v", name, list)
		}
	}
}
