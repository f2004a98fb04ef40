package main

import (
	"testing"

	"keelhaul/checker/internal/judge"
)

func TestAnObjectMayExpireOnlyUnderItsRuleAndAtItsAge(t *testing.T) {
	a := put("a", 1, 2, 1)
	gone := section(true, a, missing(20, 21))
	for name, c := range map[string][3]string{
		"old enough":      {gone, "--expire=k=20ms", judge.Pass},
		"too young":       {gone, "--expire=k=21ms", "P4.a"},
		"another prefix":  {gone, "--expire=l=1ms", "P4.a"},
		"not yet expired": {section(true, a, get(20, 21, 1, "a")), "--expire==1ms", judge.Pass},
		"written again":   {section(true, a, put("b", 15, 16, 2), missing(20, 21)), "--expire==10ms", "P4.a"},
		"a slow upload":   {section(true, put("a", 1, 16, 1).with("end_mark_ns", 15_000_000), missing(20, 21)), "--expire==10ms", "P4.a"},
		"back again":      {section(true, a, missing(20, 21), get(22, 23, 1, "a")), "--expire==10ms", "P4.b"},
	} {
		if got := check(t, c[0], c[1]); got != c[2] {
			t.Errorf("%s: %s, and should be %s", name, got, c[2])
		}
	}
}
