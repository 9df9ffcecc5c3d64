//! HSS/LMS signatures (RFC 8554, RFC 9858) on multi-lane hash kernels.
