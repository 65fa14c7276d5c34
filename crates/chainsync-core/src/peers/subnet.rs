//! Groups IP addresses by who controls them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// Special-purpose ranges from the IANA registries, as network and prefix length.
const PRIVATE_IPV4_RANGES: [(Ipv4Addr, u32); 13] = [
    (Ipv4Addr::new(0, 0, 0, 0), 8),
    (Ipv4Addr::new(10, 0, 0, 0), 8),
    (Ipv4Addr::new(100, 64, 0, 0), 10),
    (Ipv4Addr::new(127, 0, 0, 0), 8),
    (Ipv4Addr::new(169, 254, 0, 0), 16),
    (Ipv4Addr::new(172, 16, 0, 0), 12),
    (Ipv4Addr::new(192, 0, 0, 0), 24),
    (Ipv4Addr::new(192, 0, 2, 0), 24),
    (Ipv4Addr::new(192, 168, 0, 0), 16),
    (Ipv4Addr::new(198, 18, 0, 0), 15),
    (Ipv4Addr::new(198, 51, 100, 0), 24),
    (Ipv4Addr::new(203, 0, 113, 0), 24),
    (Ipv4Addr::new(224, 0, 0, 0), 3),
];
const GLOBAL_IPV6_RANGE: (Ipv6Addr, u32) = (Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 0), 3);
/// Tunnels, which can lead to any IPv4 address, and documentation ranges.
const PRIVATE_IPV6_RANGES: [(Ipv6Addr, u32); 4] = [
    (Ipv6Addr::new(0x2001, 0, 0, 0, 0, 0, 0, 0), 23),
    (Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 0), 32),
    (Ipv6Addr::new(0x2002, 0, 0, 0, 0, 0, 0, 0), 16),
    (Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 0), 20),
];

fn truncate_address(ip: IpAddr, ipv4_length: u32, ipv6_length: u32) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V4(ip) => (ip & Ipv4Addr::from_bits(!u32::MAX.unbounded_shr(ipv4_length))).into(),
        IpAddr::V6(ip) => (ip & Ipv6Addr::from_bits(!u128::MAX.unbounded_shr(ipv6_length))).into(),
    }
}

fn is_in_range(ip: IpAddr, (network, length): (impl Into<IpAddr>, u32)) -> bool {
    truncate_address(ip, length, length) == network.into()
}

/// One IPv6 host controls a whole /64 prefix, so limits and bans apply to the prefix.
pub(super) fn identify_host(ip: IpAddr) -> IpAddr {
    truncate_address(ip, 32, 64)
}

/// Returns the prefix that one provider may control: an IPv4 /16 or an IPv6 /32.
pub(super) fn identify_subnet(ip: IpAddr) -> IpAddr {
    truncate_address(ip, 16, 32)
}

/// Whether `ip` is a unicast address of the public internet.
pub(super) fn is_public(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(_) => !PRIVATE_IPV4_RANGES.into_iter().any(|range| is_in_range(ip, range)),
        IpAddr::V6(_) => {
            is_in_range(ip, GLOBAL_IPV6_RANGE)
                && !PRIVATE_IPV6_RANGES.into_iter().any(|range| is_in_range(ip, range))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_addresses_are_recognized_in_every_spelling() {
        let private = "0.0.0.0 10.1.2.3 100.127.0.1 127.0.0.1 169.254.1.1 172.31.0.1 192.168.0.1 \
                       224.0.0.1 255.255.255.255 :: ::1 ::ffff:10.0.0.1 64:ff9b::a00:1 \
                       2002:a00:1:: fd00::1 fe80::1 ff02::1";
        for text in private.split_whitespace() {
            assert!(!is_public(text.parse().unwrap()), "{text}");
        }
        for text in ["11.0.0.1", "172.32.0.1", "::ffff:11.0.0.1", "2a00::1"] {
            assert!(is_public(text.parse().unwrap()), "{text}");
        }
    }
}
