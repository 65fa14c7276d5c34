//! Groups IP addresses by who controls them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

use ipnet::IpNet;

/// Special-purpose ranges from the IANA registries. Of IPv6, only 2000::/3 is public, without its
/// documentation ranges and the tunnels that can lead to any IPv4 address.
static PRIVATE_RANGES: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.0.0.0/24 \
     192.0.2.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 224.0.0.0/3 \
     ::/3 4000::/2 8000::/1 2001::/23 2001:db8::/32 2002::/16 3fff::/20"
        .split_whitespace()
        .map(|range| range.parse().expect("each range is valid"))
        .collect()
});

fn truncate_address(ip: IpAddr, ipv4_length: u8, ipv6_length: u8) -> IpAddr {
    let ip = ip.to_canonical();
    IpNet::new_assert(ip, if ip.is_ipv4() { ipv4_length } else { ipv6_length }).network()
}

/// One IPv6 host controls a whole /64 prefix, so limits and bans apply to the prefix.
pub(super) fn identify_host(ip: IpAddr) -> IpAddr {
    truncate_address(ip, 32, 64)
}

/// Returns the prefix that one provider may control: an IPv4 /16 or an IPv6 /32.
pub(super) fn identify_subnet(ip: IpAddr) -> IpAddr {
    truncate_address(ip, 16, 32)
}

/// Whether unrelated local programs share `ip`, so that it identifies nobody.
pub(super) fn is_localhost(ip: IpAddr) -> bool {
    ip.to_canonical() == Ipv4Addr::LOCALHOST || ip == Ipv6Addr::LOCALHOST
}

/// Whether `ip` is a unicast address of the public internet.
pub(super) fn is_public(ip: IpAddr) -> bool {
    !PRIVATE_RANGES.iter().any(|range| range.contains(&ip.to_canonical()))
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
