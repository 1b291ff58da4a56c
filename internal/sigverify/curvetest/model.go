// Package curvetest has the point formulas on math/big, for the tests of the assembly.
package curvetest

import "math/big"

// Model computes on plain residues what the assembly computes in the Montgomery domain.
type Model struct{ Modulus *big.Int }

// Multiply returns the product of factors.
func (m Model) Multiply(factors ...*big.Int) *big.Int {
	product := big.NewInt(1)
	for _, factor := range factors {
		product.Mul(product, factor).Mod(product, m.Modulus)
	}
	return product
}

// Subtract returns a minus all others.
func (m Model) Subtract(a *big.Int, others ...*big.Int) *big.Int {
	difference := new(big.Int).Set(a)
	for _, other := range others {
		difference.Sub(difference, other)
	}
	return difference.Mod(difference, m.Modulus)
}

// Double returns the Jacobian coordinates of twice a point.
func (m Model) Double(x, y, z *big.Int) []*big.Int {
	alpha, beta := m.Multiply(big.NewInt(3), m.Subtract(m.Multiply(x, x), m.Multiply(z, z, z, z))), m.Multiply(big.NewInt(4), x, y, y)
	x = m.Subtract(m.Multiply(alpha, alpha), beta, beta)
	return []*big.Int{x, m.Subtract(m.Multiply(alpha, m.Subtract(beta, x)), m.Multiply(big.NewInt(8), y, y, y, y)), m.Multiply(big.NewInt(2), y, z)}
}

// Add returns the Jacobian coordinates of the sum of two points.
func (m Model) Add(x1, y1, z1, x2, y2, z2 *big.Int) []*big.Int {
	u1, s1 := m.Multiply(x1, z2, z2), m.Multiply(y1, z2, z2, z2)
	h, r := m.Subtract(m.Multiply(x2, z1, z1), u1), m.Subtract(m.Multiply(y2, z1, z1, z1), s1)
	v := m.Multiply(u1, h, h)
	x := m.Subtract(m.Multiply(r, r), m.Multiply(h, h, h), v, v)
	return []*big.Int{x, m.Subtract(m.Multiply(r, m.Subtract(v, x)), m.Multiply(s1, h, h, h)), m.Multiply(z1, z2, h)}
}
