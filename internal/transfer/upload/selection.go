package upload

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A selection makes selectors that match at least some series and their kin. Its zero value is ready.
type selection struct {
	series int
	labels map[string]*selectedLabel
	// bytes is about the length of the selectors.
	bytes int
}

type selectedLabel struct {
	series int
	values map[string]bool
}

func (s *selection) add(labels map[string]string) {
	if s.series++; s.labels == nil {
		s.labels = make(map[string]*selectedLabel)
	}
	for name, value := range labels {
		label := s.labels[name]
		if label == nil {
			const nameBytes = 256 // so that the number of selectors is bounded too
			label = &selectedLabel{values: make(map[string]bool)}
			s.labels[name], s.bytes = label, s.bytes+len(name)+nameBytes
		}
		if label.series++; !label.values[value] {
			label.values[value], s.bytes = true, s.bytes+len(strconv.Quote(regexp.QuoteMeta(value)))
		}
	}
}

// shared returns the labels that every series has, and that may not differ in its kin.
func (s *selection) shared(strictnessOf func(label string) strictness) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.labels)), func(name string) bool {
		return s.labels[name].series < s.series || strictnessOf(name) == mayDiffer
	})
}

// A label with at most fewWords values, such as kWh, is looked for in any case. That would scan all values of an id,
// so one like F1 is looked for only in upper and lower case.
const fewWords = 16

func inOtherCases(value string) (pattern string) {
	if !strings.ContainsAny(value, "0123456789") {
		return "(?i:" + regexp.QuoteMeta(value) + ")"
	}
	pattern = regexp.QuoteMeta(value)
	return strings.Join(slices.Compact([]string{strings.ToUpper(pattern), pattern, strings.ToLower(pattern)}), "|")
}

// selectors returns the selectors, each with some more matchers.
func (s *selection) selectors(strictnessOf func(label string) strictness, more ...string) []string {
	spell := func(matchers ...string) string { return "{" + strings.Join(append(matchers, more...), ",") + "}" }
	var all, each []string
	isAnchored := false
	for _, name := range slices.Sorted(maps.Keys(s.labels)) {
		label, strictness := s.labels[name], strictnessOf(name)
		if strictness == mayDiffer {
			continue
		}
		var values []string
		for _, value := range slices.Sorted(maps.Keys(label.values)) {
			pattern := regexp.QuoteMeta(value)
			if name != "__name__" && len(label.values) <= fewWords {
				pattern = inOtherCases(value)
			}
			values = append(values, pattern)
		}
		each = append(each, oneOf(name, values))
		if label.series == s.series && strictness == mustEqual {
			isAnchored = true
		} else {
			values = append(values, "")
		}
		all = append(all, oneOf(name, values))
	}
	// A selector needs a matcher that refuses the empty value.
	switch {
	case isAnchored:
		return []string{spell(all...)}
	case len(s.shared(strictnessOf)) > 0:
		if len(each)*s.bytes > batchBytes { // too long to repeat in each selector
			all = nil
		}
		for i, anchor := range each {
			each[i] = spell(append(slices.Clone(all), anchor)...)
		}
		return each
	}
	each = nil
	for name := range s.labels {
		each = append(each, spell(series.QuoteName(name)+`!=""`))
	}
	if each == nil {
		return []string{selector.Everything}
	}
	return each
}

func oneOf(name string, patterns []string) string {
	return series.QuoteName(name) + "=~" + strconv.Quote(strings.Join(patterns, "|"))
}
