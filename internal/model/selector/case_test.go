package selector

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestPrometheusAgreesUnlessAPatternMixesCase(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 8))
	for range 20_000 {
		pattern := randomText(random, 7, "a", "b", "A", "B", "|", "|", "(a)", "(?:a|A)", "(?i:ab)", "(?i)", "(?-i)", "[aA]", "[ab]", ".*", ".+")
		reference, err := regexp.Compile("^(?s:" + pattern + ")$")
		if err != nil || MixesCase(pattern) {
			continue
		}
		theirs := labels.MustNewMatcher(labels.MatchRegexp, "id", pattern)
		for range 20 {
			if value := randomText(random, 3, "a", "b", "A", "B"); theirs.Matches(value) != reference.MatchString(value) {
				t.Fatalf("Prometheus is wrong about %s on %s", pattern, value)
			}
		}
	}
}

func TestCommonPatternsDoNotMixCase(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"a|A|b", "m1.*|M2.*", "(?i).*ann.*|.*bo.*", "[Tt]est.*", "[a-zA-Z]+|[0-9]+"} {
		if MixesCase(pattern) {
			t.Errorf("%s mixes case", pattern)
		}
	}
}
