package csv

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/model/series"
)

// groupMarks part thousands, and are never a decimal mark.
const groupMarks = " '’\u00a0\u202f"

// parseNumber reads a value, and records in d the decimal mark that it shows.
func parseNumber(cell string, d *Dialect, delimiter rune) (float64, error) {
	if cell == "" {
		return 0, errors.New("the value is empty; write NaN, or remove the row")
	}
	text := strings.Replace(unmark(cell), "−", "-", 1)
	digits := strings.TrimLeft(text, "+-")
	sign := text[:len(text)-len(digits)]

	decimal := d.Decimal
	if decimal == "" && strings.ContainsAny(digits, ".,") {
		point, pointOK := plainDigits(digits, ".")
		comma, commaOK := plainDigits(digits, ",")
		switch {
		// Whoever parts cells with commas, and has them in no number, writes points.
		case pointOK && (!commaOK || delimiter == ',' && !strings.Contains(digits, ",")):
			decimal = "."
		case commaOK && !pointOK:
			decimal = ","
		case pointOK && isFloat(sign+point) && isFloat(sign+comma):
			return 0, ambiguity{fmt.Errorf(`value %q may be %s or %s; name the decimal mark with --decimal "." or --decimal ","`,
				cell, sign+point, sign+comma), &d.Decimal}
		}
	}
	plain, ok := plainDigits(digits, decimal)
	v, err := strconv.ParseFloat(sign+plain, 64)
	switch {
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("value %.40q is too large for a 64-bit float", cell)
	case !ok && d.Decimal != "" && strings.ContainsAny(digits, ".,"):
		return 0, fmt.Errorf("value %.40q is not a number with the decimal mark %q, which holds for this file", cell, d.Decimal)
	case !ok || err != nil || strings.ContainsAny(plain, "xX_"):
		return 0, fmt.Errorf("value %.40q is not a number", cell)
	case math.IsNaN(v):
		return math.Float64frombits(series.PlainNaN), nil
	}
	d.Decimal = decimal
	return v, nil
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

func allDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}
