//! The public addresses of an operator, as arguments. The ledger checks only their outline.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use url::{Host, Url};
use vidalia_cli::failure::UsageError;
use vidalia_client::normalize_url;
use vidalia_types::{OperatorId, OperatorIdentity};

/// Checks that other machines can connect to the host and port of `url`.
fn check_url(url: &str) -> Result<(), String> {
    let url = Url::parse(url).map_err(|error| error.to_string())?;
    let is_unreachable_ip = |address: IpAddr| {
        address.is_unspecified() || address.is_multicast() || address == Ipv4Addr::BROADCAST
    };
    let is_unreachable = match url.host() {
        Some(Host::Ipv4(address)) => is_unreachable_ip(address.into()),
        Some(Host::Ipv6(address)) => is_unreachable_ip(address.to_canonical()),
        host => host.is_none(),
    };
    if is_unreachable || url.port() == Some(0) {
        return Err(
            "expected a host and port that other machines can reach, got a listen address or a group address"
                .to_owned(),
        );
    }
    Ok(())
}

fn check_peer_address(text: &str) -> Result<(), String> {
    let has_port = text
        .rsplit_once(':')
        .is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || "-_.:[]".contains(character);
    if !has_port || !text.chars().all(is_allowed) {
        return Err(
            "expected host:port without a scheme or path, and an IPv6 host in brackets".to_owned(),
        );
    }
    check_url(&format!("http://{text}"))
}

pub fn check_public_addresses(peer_address: &str, api_url: &str) -> Result<(), UsageError> {
    check_peer_address(peer_address)
        .map_err(|reason| UsageError(format!("invalid peer address {peer_address:?}: {reason}")))?;
    check_url(api_url)
        .map_err(|reason| UsageError(format!("invalid API URL {api_url:?}: {reason}")))
}

/// Returns whether `left` and `right` name one API.
pub fn is_same_url(left: &str, right: &str) -> bool {
    let normalize_text = |url: &str| normalize_url(url).unwrap_or_else(|_| url.to_owned());
    normalize_text(left) == normalize_text(right)
}

/// Checks that none of `operators` but `id` has `api_url`. Clients refuse a repeated URL, because
/// its answers would count twice.
pub fn check_unique_url<'a>(
    id: OperatorId,
    api_url: &str,
    operators: impl IntoIterator<Item = &'a OperatorIdentity>,
) -> Result<(), UsageError> {
    let mut others = operators.into_iter().filter(|other| other.id != id);
    match others.find(|other| is_same_url(&other.api_url, api_url)) {
        Some(other) => Err(UsageError(format!(
            "operators {id} and {} would have the same API URL {api_url:?}",
            other.id
        ))),
        None => Ok(()),
    }
}

/// Returns `default` with the port, and the address family, that the plain HTTP `public_url` names.
pub fn derive_listen_address(default: SocketAddr, public_url: &str) -> SocketAddr {
    let Some(url) = Url::parse(public_url)
        .ok()
        .filter(|url| url.scheme() == "http")
    else {
        return default;
    };
    let ip = match url.host() {
        Some(Host::Ipv6(_)) => IpAddr::V6(Ipv6Addr::UNSPECIFIED),
        _ => default.ip(),
    };
    // `Url::port` omits an explicit default port.
    let port = url.port().or(public_url
        .trim_end_matches('/')
        .ends_with(":80")
        .then_some(80));
    SocketAddr::new(ip, port.unwrap_or(default.port()))
}
