package keelhaul

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
)

func TestTheSharedSizesTimesAndAddressesHold(t *testing.T) {
	var cases struct {
		Sizes, Times     map[string]int64
		Addresses        []string
		RefusedSizes     map[string]string `json:"refused_sizes"`
		RefusedTimes     map[string]string `json:"refused_times"`
		RefusedAddresses map[string]string `json:"refused_addresses"`
	}
	file, _ := os.ReadFile("../../docs/spec/vectors/values.json")
	if err := json.Unmarshal(file, &cases); err != nil {
		t.Fatal(err)
	}
	addresses := map[string]int64{}
	for _, address := range cases.Addresses {
		addresses[address] = 0
	}
	check := func(taken map[string]int64, refused map[string]string, read func([]byte, *int64) error) {
		if len(taken) == 0 || len(refused) == 0 {
			t.Fatal("a table is missing")
		}
		for text, want := range taken {
			var got int64
			if err := read([]byte(text), &got); err != nil || got != want {
				t.Errorf("%q gives %d, %v", text, got, err)
			}
		}
		for text, words := range refused {
			if err := read([]byte(text), new(int64)); err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("%q gives %v, which lacks %q", text, err, words)
			}
		}
	}
	check(cases.Sizes, cases.RefusedSizes, func(text []byte, into *int64) error { return (*size)(into).UnmarshalText(text) })
	check(cases.Times, cases.RefusedTimes, func(text []byte, into *int64) error { return (*duration)(into).UnmarshalText(text) })
	check(addresses, cases.RefusedAddresses, func(text []byte, _ *int64) error { return checkAddress(string(text)) })
}

func FuzzValues(f *testing.F) {
	f.Add("1h 30.5m")
	f.Fuzz(func(t *testing.T, text string) {
		bytes, _ := parseSize(text)
		nanoseconds, _ := parseTime(text)
		if _ = checkAddress(text); bytes < 0 || nanoseconds < 0 {
			t.Errorf("%q has overflowed", text)
		}
	})
}
