package keelhaul

// Sizes, times and addresses as people write them. docs/spec/vectors/values.json holds every client
// to the same cases.

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

type (
	size     int64
	duration time.Duration
)

// units gives each unit's worth, by its names in lower case.
type units map[string]int64

var (
	sizeUnits = units{
		"b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "pb": 1e15,
		"k ki kib": 1 << 10, "m mi mib": 1 << 20, "g gi gib": 1 << 30, "t ti tib": 1 << 40, "p pi pib": 1 << 50,
	}
	timeUnits = units{
		"ns": 1, "us \u00b5s \u03bcs": 1e3, "ms": 1e6, "s sec secs second seconds": 1e9,
		"m min mins minute minutes": 60e9, "h hr hrs hour hours": 3600e9, "d day days": 86400e9, "w week weeks": 604800e9,
	}
	errTooLarge = errors.New("it is too large")

	dnsName      = regexp.MustCompile(`^[\w-]{1,63}(\.[\w-]{1,63})*\.?$`)
	endsInNumber = regexp.MustCompile(`(^|\.)\d+\.?$`)
)

const numerals = "0123456789."

// worth is 0 for a name that no unit has.
func (u units) worth(name string) int64 {
	for names, worth := range u {
		if slices.Contains(strings.Fields(names), strings.ToLower(name)) {
			return worth
		}
	}
	return 0
}

func (s *size) UnmarshalText(text []byte) error {
	bytes, err := parseSize(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf(`%q is not a size, such as "64MiB": %w`, text, err)
	}
	*s = size(bytes)
	return nil
}

func (d *duration) UnmarshalText(text []byte) error {
	nanoseconds, err := parseTime(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf(`%q is not a time, such as "30s": %w`, text, err)
	}
	*d = duration(nanoseconds)
	return nil
}

func parseSize(text string) (int64, error) {
	number, unit, err := splitNumber(text)
	if err != nil {
		return 0, err
	}
	worth := sizeUnits.worth(unit)
	if unit == "" {
		worth = 1
	}
	bytes, err := multiply(number, worth)
	switch {
	case worth == 0:
		return 0, errors.New("the units are B, KB to PB, and KiB to PiB")
	case worth == 1 && strings.Contains(text, "."):
		return 0, errors.New("bytes are whole")
	case unit == "" && 0 < bytes && bytes < 1<<20:
		return 0, errors.New("it needs a unit")
	}
	return bytes, err
}

func parseTime(text string) (int64, error) {
	if text == "0" {
		return 0, nil
	}
	var total, lastWorth int64 = 0, math.MaxInt64
	for {
		number, unit, err := splitNumber(text)
		if err != nil {
			return 0, err
		}
		text = ""
		if next := strings.IndexAny(unit, numerals); next >= 0 {
			unit, text = strings.TrimSpace(unit[:next]), unit[next:]
		}
		worth := timeUnits.worth(unit)
		term, err := multiply(number, worth)
		switch {
		case unit == "":
			return 0, errors.New("each number needs a unit")
		case unit == "M":
			return 0, errors.New("M could be minutes or months; write min, or a number of days")
		case worth == 0:
			return 0, errors.New("the units are ns, us, ms, s, m, h, d and w; give months and years in days")
		case worth >= lastWorth: // in 6m2w, the m is meant for months
			return 0, errors.New("its units must go from the longest to the shortest")
		case err != nil || term > math.MaxInt64-total:
			return 0, errTooLarge
		case text == "":
			return total + term, nil
		}
		total, lastWorth = total+term, worth
	}
}

// splitNumber gives the number that text begins with, and what follows it.
func splitNumber(text string) (*big.Rat, string, error) {
	rest := strings.TrimLeft(text, numerals)
	if strings.HasPrefix(rest, ",") {
		return nil, "", errors.New("a comma could mark thousands or a fraction")
	}
	number, ok := new(big.Rat).SetString(text[:len(text)-len(rest)])
	if !ok {
		return nil, "", errors.New("it must begin with a number, such as 2 or 1.5")
	}
	return number, strings.TrimSpace(rest), nil
}

// multiply is exact, where a float would make 4.35GB a byte short.
func multiply(number *big.Rat, worth int64) (int64, error) {
	product := new(big.Int).Mul(number.Num(), big.NewInt(worth))
	if !product.Quo(product, number.Denom()).IsInt64() {
		return 0, errTooLarge
	}
	return product.Int64(), nil
}

// checkAddress checks an address to dial: a host and a port, with an IPv6 address in brackets.
func checkAddress(text string) error {
	colon := strings.LastIndex(text, ":")
	host := text[:max(colon, 0)]
	port, notPort := strconv.ParseUint(text[colon+1:], 10, 16)
	_, notIP := netip.ParseAddrPort(text)
	var cause string
	switch {
	case strings.Contains(text, "/"):
		cause = "it is a URL or a path"
	case colon < 0:
		cause = "it has no port"
	case notPort != nil || port == 0:
		cause = "its port must be from 1 to 65535"
	case notIP == nil:
		return nil
	case strings.Contains(host, ":"):
		cause = "it has several colons; an IPv6 address goes in brackets"
	case !dnsName.MatchString(host):
		cause = "a name has only letters, digits, - and _, with single dots between"
	case endsInNumber.MatchString(host):
		cause = "an IPv4 address is four numbers up to 255, with no leading zeros"
	default:
		return nil
	}
	return fmt.Errorf("%q is not of the form host:port: %s", text, cause)
}
