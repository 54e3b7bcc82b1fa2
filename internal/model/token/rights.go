package token

import (
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// A Right is something that a token allows.
type Right string

// The rights. Correct replaces samples, but deletes none. Admin includes all others.
const (
	Read    Right = "read"
	Write   Right = "write"
	Correct Right = "correct"
	Admin   Right = "admin"
)

// Rights are all that a token allows.
//
// The rights of a token that is limited to some series are spelt differently, and include its selectors:
//
//	["match:{region=\"north\"}", "matched:read", "matched:write"]
//
// The map stores them in this form. Code that overlooks the limit finds no right that it knows, and so allows nothing.
type Rights []Right

const selectorPrefix, limitedPrefix = "match:", "matched:"

// The limits on a token's selectors. Every node holds them, and each multiplies the selectors of the token's queries.
const maxSelectors, maxSelectorBytes = 16, 4 << 10

// LimitedTo returns the same rights for only the series that any of the selectors picks. Without selectors it returns r.
func (r Rights) LimitedTo(selectors []string) (limited Rights) {
	if len(selectors) == 0 {
		return r
	}
	for _, text := range selectors {
		limited = append(limited, Right(selectorPrefix+text))
	}
	for _, right := range r {
		limited = append(limited, limitedPrefix+right)
	}
	return limited
}

// Split undoes LimitedTo.
func (r Rights) Split() (plain Rights, selectors []string) {
	for _, right := range r {
		if text, isSelector := strings.CutPrefix(string(right), selectorPrefix); isSelector {
			selectors = append(selectors, text)
		} else {
			plain = append(plain, Right(strings.TrimPrefix(string(right), limitedPrefix)))
		}
	}
	return plain, selectors
}

// IsLimited reports whether the rights are for some series only.
func (r Rights) IsLimited() bool {
	return slices.ContainsFunc(r, func(right Right) bool {
		return strings.HasPrefix(string(right), selectorPrefix) || strings.HasPrefix(string(right), limitedPrefix)
	})
}

// Allow reports whether a request that needs a right may pass. The caller must also hold it to Scope.
func (r Rights) Allow(need Right) bool {
	if r.IsLimited() {
		return need != Admin && slices.Contains(r, limitedPrefix+need)
	}
	return slices.Contains(r, need) || slices.Contains(r, Admin)
}

// Scope returns the series that the rights are for. After an error it is not stated, and so allows nothing.
func (r Rights) Scope() (selector.Scope, error) {
	if !r.IsLimited() {
		return selector.Unlimited(), nil
	}
	_, selectors := r.Split()
	return selector.ParseScope(selectors...)
}

// String leaves out the selectors.
func (r Rights) String() string {
	plain, _ := r.Split()
	names := make([]string, len(plain))
	for i, right := range plain {
		names[i] = string(right)
	}
	return strings.Join(names, ",")
}

func (r Rights) validate() error {
	plain, selectors := r.Split()
	isUnknown := func(right Right) bool { return !slices.Contains(Rights{Read, Write, Correct, Admin}, right) }
	switch {
	case len(plain) == 0 || slices.ContainsFunc(plain, isUnknown):
		return fault.New(fault.BadRequest, "the rights are read, write, correct and admin, not %.80q", plain)
	case !r.IsLimited():
		return nil
	case slices.Contains(plain, Admin):
		return fault.New(fault.BadRequest, "a token that is limited to some series cannot have the right admin")
	case len(selectors) == 0 || slices.ContainsFunc(plain, func(right Right) bool { return slices.Contains(r, right) }):
		return fault.New(fault.BadRequest, "a token's rights must be all limited to its selectors, or all unlimited")
	case len(selectors) > maxSelectors || len(strings.Join(selectors, "")) > maxSelectorBytes:
		return fault.New(fault.BadRequest, "a token may have %d selectors, of %d bytes in all", maxSelectors, maxSelectorBytes)
	}
	return checkSelectors(selectors)
}

// checkSelectors keeps out regular expressions that no query could have.
func checkSelectors(texts []string) error {
	scope, err := selector.ParseScope(texts...)
	if err != nil {
		return err
	}
	if err := selector.CheckTexts(scope.Patterns()); err != nil {
		return err
	}
	_, err = selector.Expand(scope.Patterns())
	return err
}
