package params

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
)

// The parameters with which a proxy narrows what its client may see. VictoriaMetrics, which defines them, takes both spellings of the second.
const extraLabel, extraFilters, bareExtraFilters = "extra_label", "extra_filters[]", "extra_filters"

// The limits on them. Each selector of the request gets a copy.
const maxExtraMatchers, maxExtraBytes = 64, 32 << 10

// Scope returns the series that exist for the request: those that its token, every extra_label, and extra_filters[] all allow.
//
// A proxy adds its parameters to those of a client that it does not trust. So each one only narrows. In VictoriaMetrics
// a second extra_filters[] widens the first, so it is refused here, and not given another meaning.
func (f *Form) Scope() (selector.Scope, error) {
	if !f.scope.IsStated() {
		scope, err := f.readScope()
		if err != nil {
			return selector.Scope{}, err
		}
		f.scope = scope
	}
	return f.scope, nil
}

func (f *Form) readScope() (selector.Scope, error) {
	scope := token.SenderOf(f.ctx).Scope()
	if f.relayed.IsLimited() {
		scope = scope.Within(f.relayed)
	}
	extra, err := f.ExtraLabels()
	if err != nil {
		return selector.Scope{}, err
	}
	for _, label := range extra {
		scope = scope.And(selector.Selector{{Type: labels.MatchEqual, Name: label.Name, Value: label.Value}})
	}
	switch filters := slices.Concat(f.All(extraFilters), f.All(bareExtraFilters)); len(filters) {
	case 0:
		return scope, nil
	case 1:
		filter, err := f.parseFilter(filters[0])
		return scope.Within(filter), err
	default:
		return selector.Scope{}, badRequest("%s is given more than once; put all conditions into one selector", extraFilters)
	}
}

func (f *Form) parseFilter(text string) (selector.Scope, error) {
	if len(text) > maxExtraBytes {
		return selector.Scope{}, badRequest("%s takes %d bytes; the limit is %d", extraFilters, len(text), maxExtraBytes)
	}
	memory, err := f.reserveParser([]string{text}, func(l lexed) (tokenCosts, error) {
		if l.strings > maxExtraMatchers {
			return tokenCosts{}, badRequest("%s has more than the limit of %d matchers", extraFilters, maxExtraMatchers)
		}
		return l.checkAsSelectors()
	})
	if err != nil {
		return selector.Scope{}, err
	}
	defer memory.Release()
	return selector.ParseScope(strings.Clone(text))
}

// ExtraLabels returns each extra_label. Two may have the same name.
func (f *Form) ExtraLabels() (extra []series.Label, _ error) {
	texts := f.All(extraLabel)
	if f.unreadable != nil {
		return nil, f.unreadable
	}
	if len(texts) > maxExtraMatchers || len(strings.Join(texts, "")) > maxExtraBytes {
		return nil, badRequest("%s may be given %d times, with %d bytes in all", extraLabel, maxExtraMatchers, maxExtraBytes)
	}
	for _, text := range texts {
		name, value, _ := strings.Cut(strings.Clone(text), "=") // or it would keep the whole form
		if name == "" || value == "" || !utf8.ValidString(text) {
			return nil, badRequest("%s is %.64q, and not NAME=VALUE", extraLabel, text)
		}
		extra = append(extra, series.Label{Name: name, Value: value})
	}
	return extra, nil
}

// AllowScope lets the parameters of a scope pass, on an endpoint whose answer does not depend on any series.
func (f *Form) AllowScope() *Form {
	f.Allow(extraLabel, extraFilters, bareExtraFilters)
	return f
}

// AllowExtraLabels lets extra_label pass, for a caller that reads it elsewhere.
func (f *Form) AllowExtraLabels() *Form {
	f.Allow(extraLabel)
	return f
}

// RefuseScope fails if f has a parameter of a scope. To ignore one would show series that a proxy means to hide.
func (f *Form) RefuseScope() error {
	for _, name := range []string{extraLabel, extraFilters, bareExtraFilters} {
		if f.values.Has(name) {
			return badRequest("this endpoint cannot apply %s", name)
		}
	}
	return f.unreadable
}

// Narrow limits selectors that did not come as text to the request's Scope.
func (f *Form) Narrow(asked ...selector.Selector) ([]selector.Selector, error) {
	scope, err := f.Scope()
	if err != nil {
		return nil, err
	}
	narrowed, err := Narrow(scope, asked...)
	if err != nil {
		return nil, err
	}
	return narrowed, f.hold(narrowedBytes(scope, selector.SizeOf(narrowed)))
}

// narrowedBytes returns the memory that a scope adds to selectors. Each gets a copy of the matchers, but not of their texts.
func narrowedBytes(scope selector.Scope, narrowed selector.Size) int64 {
	if !scope.IsLimited() {
		return 0
	}
	return keptTokenBytes * int64(narrowed.Matchers)
}

// Narrow is scope.Narrow, within the limits on selectors.
func Narrow(scope selector.Scope, asked ...selector.Selector) ([]selector.Selector, error) {
	if err := checkNarrowed(scope, scope.NarrowedSize(selector.SizeOf(asked))); err != nil {
		return nil, err
	}
	return scope.Narrow(asked), nil
}

// checkNarrowed applies the limits on selectors to the size that a scope has given them.
func checkNarrowed(scope selector.Scope, size selector.Size) error {
	if err := checkLimits(size); err != nil && scope.IsLimited() {
		return badRequest("once each selector is limited to the series that you may see, %v", err)
	}
	return nil
}
