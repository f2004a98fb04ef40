package judge

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// ExpiryRules is a flag that takes PREFIX=AGE any number of times.
type ExpiryRules []expiryRule

type expiryRule struct {
	prefix string
	age    time.Duration
}

func (rules *ExpiryRules) String() string { return fmt.Sprint(*rules) }

// Set adds a rule.
func (rules *ExpiryRules) Set(text string) error {
	at := strings.LastIndex(text, "=")
	age, err := time.ParseDuration(text[at+1:])
	if at < 0 || err != nil || age < 0 {
		return errors.New("expected PREFIX=AGE, such as tmp/=90s")
	}
	*rules = append(*rules, expiryRule{text[:at], age})
	return nil
}

// allowExpiry adds a delete in doubt for each put that a rule covers. It may remove only that put's
// version, and no sooner than the rule's age after the put's first end mark.
func (k *key) allowExpiry(rules ExpiryRules) {
	for _, put := range k.events {
		if put.Kind != register.Wrote && put.Kind != register.MayWrite {
			continue
		}
		for _, rule := range rules {
			if strings.HasPrefix(k.name, rule.prefix) {
				k.events = append(k.events, register.Event{
					Kind:      register.MayRemove,
					Condition: history.Condition{Version: put.Version},
					Start:     max(put.Start, firstEndMark(put.Operation)) + int64(rule.age),
					End:       register.Never,
					Operation: put.Operation,
				})
			}
		}
	}
}

// firstEndMark is 0 if none was sent.
func firstEndMark(put *history.Operation) (first int64) {
	for _, call := range put.Calls {
		for _, attempt := range call.Attempts {
			if attempt.EndMark != 0 && (first == 0 || attempt.EndMark < first) {
				first = attempt.EndMark
			}
		}
	}
	return first
}
