package export

import "strconv"

// appendNumber writes the shortest decimal form. Values are whole tenths, and positions mostly whole
// metres, and those take a fifth of the time as integers.
func appendNumber(buf []byte, x float64) []byte {
	if x < 0 {
		buf, x = append(buf, '-'), -x
	}
	thousandths := uint32(int64(x*1000 + 0.5))
	if thousandths == 0 || float64(thousandths)/1000 != x {
		return strconv.AppendFloat(buf, x, 'f', -1, 64)
	}
	buf = appendInt(buf, int(thousandths/1000))
	switch rest := thousandths % 1000; {
	case rest == 0:
		return buf
	case rest%100 == 0:
		return append(buf, '.', '0'+byte(rest/100))
	case rest%10 == 0:
		return append(buf, '.', '0'+byte(rest/100), '0'+byte(rest/10%10))
	default:
		return append(buf, '.', '0'+byte(rest/100), '0'+byte(rest/10%10), '0'+byte(rest%10))
	}
}
