package cell

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/model/series"
)

// groupMarks part thousands, and are never a decimal mark.
const groupMarks = " '’\u00a0\u202f"

// absentWords are what loggers, databases and spreadsheets write in place of a reading.
var absentWords = []string{
	"", "-", "--", "?", "na", "n/a", "#n/a", "<na>", "n/e", "null", `\n`, "none", "missing", "unavailable", "unknown",
}

// IsAbsent reports whether text is empty, or a usual word for a missing reading.
func IsAbsent(text string) bool {
	if text != "" && isDigit(text[len(text)-1]) {
		return false
	}
	return slices.Contains(absentWords, strings.ToLower(text))
}

// IsNumber reports whether text is a number with either decimal mark.
func IsNumber(text string) bool {
	if !strings.ContainsAny(text, "0123456789") {
		return isFloat(text) // NaN or Inf
	}
	_, err := new(Parser).Number(text)
	return err == nil || IsAmbiguity(err)
}

// MayFollowThousands reports whether text may be what follows the comma in a number like 1,025.5.
func MayFollowThousands(text string) bool {
	whole, fraction, hasFraction := strings.Cut(text, ".")
	return len(whole) == 3 && allDigits(whole) && (!hasFraction || allDigits(fraction))
}

// Number reads a value, and learns the decimal mark that it shows.
func (p *Parser) Number(cell string) (float64, error) {
	if v, ok := p.plainNumber(cell); ok {
		return v, nil
	}
	text := strings.Replace(cell, "−", "-", 1)
	digits := strings.TrimLeft(text, "+-")
	sign := text[:len(text)-len(digits)]

	decimal := p.Known.Decimal
	if decimal == "" && strings.ContainsAny(digits, ".,") {
		point, pointOK := plainDigits(digits, ".")
		comma, commaOK := plainDigits(digits, ",")
		switch {
		case pointOK && (!commaOK || p.PreferPoint && !strings.Contains(digits, ",")):
			decimal = "."
		case commaOK && !pointOK:
			decimal = ","
		case pointOK && isFloat(sign+point) && isFloat(sign+comma):
			err := fmt.Errorf(`value %q may be %s or %s; name the decimal mark with --decimal "." or --decimal ","`,
				cell, sign+point, sign+comma)
			return 0, Ambiguity{err, func(d Dialect) string { return d.Decimal }}
		}
	}
	plain, ok := plainDigits(digits, decimal)
	v, err := strconv.ParseFloat(sign+plain, 64)
	switch {
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("value %.40q is too large for a 64-bit float", cell)
	case !ok && p.Known.Decimal != "" && strings.ContainsAny(digits, ".,"):
		return 0, fmt.Errorf("value %.40q is not a number with the decimal mark %q, which holds for this file",
			cell, p.Known.Decimal)
	case !ok || err != nil || strings.ContainsAny(plain, "xX_"):
		return 0, fmt.Errorf("value %.40q is not a number", cell)
	case math.IsNaN(v):
		return math.Float64frombits(series.PlainNaN), nil
	}
	p.Known.Decimal = decimal
	return v, nil
}

// plainNumber is the fast path, for a minus, digits and the known decimal mark.
func (p *Parser) plainNumber(cell string) (float64, bool) {
	for i := range len(cell) {
		if c := cell[i]; !isDigit(c) && c != '-' && (p.Known.Decimal == "" || c != p.Known.Decimal[0]) {
			return 0, false
		}
	}
	if p.Known.Decimal == "," {
		cell = strings.Replace(cell, ",", ".", 1)
	}
	v, err := strconv.ParseFloat(cell, 64)
	return v, err == nil
}

// plainDigits drops the marks between thousands and makes the decimal mark a
// point. It fails unless the marks are where they would be with that decimal mark.
func plainDigits(digits, decimal string) (string, bool) {
	whole, fraction, hasFraction := digits, "", false
	if decimal != "" {
		whole, fraction, hasFraction = strings.Cut(digits, decimal)
	}
	if strings.ContainsAny(fraction, ".,") {
		return "", false
	}
	if at := strings.IndexAny(whole, ".,"+groupMarks); at >= 0 {
		mark, _ := utf8.DecodeRuneInString(whole[at:])
		groups := strings.Split(whole, string(mark))
		for i, group := range groups {
			first := i == 0 && len(group) >= 1 && len(group) <= 3 && group[0] != '0'
			if !allDigits(group) || !first && (i == 0 || len(group) != 3) {
				return "", false
			}
		}
		whole = strings.Join(groups, "")
	} else if decimal != "," {
		return digits, true
	}
	if hasFraction {
		return whole + "." + fraction, true
	}
	return whole, true
}

func isFloat(text string) bool {
	_, err := strconv.ParseFloat(text, 64)
	return err == nil
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func allDigits(text string) bool {
	for i := range len(text) {
		if !isDigit(text[i]) {
			return false
		}
	}
	return text != ""
}
