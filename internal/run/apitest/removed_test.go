package apitest

import (
	"maps"
	"strings"
	"testing"
	"time"
)

func TestASiteThatTheClusterLacksKeepsNobodyOutOfARunningElasticJob(t *testing.T) {
	t.Parallel()
	cfg := elasticConfig(t, 2, 1)
	old := cfg
	old.Hosts, old.Weights = maps.Clone(cfg.Hosts), map[string]int{"removed": 1}
	old.Hosts["removed"] = []int{0}
	if _, err := shared.endpoints[0].Join(t.Context(), old); err == nil || !strings.Contains(err.Error(), `no site is named "removed"`) {
		t.Fatalf("a founder with that list gets %v", err)
	}

	members := joinAll(t, shared.endpoints, cfg)
	each(2, func(site int) { trainUntil(t, members[site], site, siteNames[:2]...) })
	members[1].Close()
	trainUntil(t, members[0], 0, siteNames[0])
	job, err := shared.endpoints[1].Join(t.Context(), old)
	for end := time.Now().Add(hang); err != nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) { // so new a job is in no table yet
		job, err = shared.endpoints[1].Join(t.Context(), old)
	}
	if err != nil {
		t.Fatal(err)
	}
	members[1] = member{job, must(job.Group(0))}
	each(2, func(site int) { trainUntil(t, members[site], site, siteNames[:2]...) })
}
