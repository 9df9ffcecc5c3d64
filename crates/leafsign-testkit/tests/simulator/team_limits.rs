//! A team's rate limit and a token's expiry hold across a leader change.

use leafsign_protocol::TokenHash;
use leafsign_protocol::admin::{AdminRequest, TeamUpdate};
use leafsign_testkit::simulator::{
    Answer, Fault, MAIN_KEY, Request, Settings, Stop, TEAM, World, run_scenario,
};

use crate::script::*;
use crate::seals::create_tolerant_settings;

const TEAM_TOKEN: TokenHash = TokenHash([77; 32]);

/// Returns the result of `scenario`, which must violate none of the simulator's properties.
fn observe_scenario<T>(scenario: fn(&mut World) -> Outcome<T>) -> T {
    let mut result = None;
    let settings = Settings { has_regions: true, ..create_tolerant_settings(3) };
    let report = run_scenario(0, settings, |world| {
        keep_signing(world, 1000)?;
        scenario(world).map(|value| result = Some(value))
    });
    assert_eq!(report.violation, None);
    result.expect("the scenario ran to its end")
}

/// Sets the `rate_limit` of [`TEAM`], and creates [`TEAM_TOKEN`].
fn set_up_team(
    world: &mut World,
    rate_limit: Option<u64>,
    expires_in_seconds: Option<u64>,
) -> Outcome {
    let (team, update) = (String::from(TEAM), TeamUpdate { rate_limit, ..TeamUpdate::default() });
    for request in [
        AdminRequest::UpdateTeam { name: team.clone(), update },
        AdminRequest::CreateToken { team, token_hash: TEAM_TOKEN, expires_in_seconds, role: None },
    ] {
        let answer = world.call_signer(0, Request::Admin(request), 5000)?;
        assert!(matches!(answer, Some(Answer::Admin(..))), "{answer:?}");
    }
    Ok(())
}

fn create_team_request(world: &mut World) -> Request {
    let mut request = world.create_sign_request(MAIN_KEY);
    if let Request::Sign(sign_request, message) = &mut request {
        sign_request.token_hash = TEAM_TOKEN;
        // The simulator later sends the original ID with the admin token.
        sign_request.request_id = format!("team-{message}").replace(" of ", "-").into();
    }
    request
}

fn try_sign_as_team(world: &mut World) -> Outcome<bool> {
    let request = create_team_request(world);
    Ok(matches!(world.call_signer(0, request, 5000)?, Some(Answer::Signature(..))))
}

fn replace_leader(world: &mut World) -> Outcome {
    kill(world, rank_replicas(world)[..1].to_vec(), FAULT_DURATION_MS);
    sign(world, MAIN_KEY)
}

#[test]
fn rate_limit_holds_across_a_leader_change() {
    const RATE_LIMIT: u64 = 10;
    let (spent_count, max_count) = observe_scenario(|world| {
        set_up_team(world, Some(RATE_LIMIT), None)?;
        world.run_for(2000)?;
        let (first_spent, start_ms) = (get_key_status(world, MAIN_KEY)?.spent, world.now_ms);
        let nodes = vec![rank_replicas(world)[0]];
        let (how, downtime_ms) = (Stop::Terminate, FAULT_DURATION_MS);
        world.inject_fault_after(1000, Fault::Stop { nodes, how, downtime_ms });
        while world.now_ms < start_ms + 4000 {
            let request = create_team_request(world);
            world.send_request(0, request);
            world.run_for(10)?;
        }
        let spent_count = get_key_status(world, MAIN_KEY)?.spent - first_spent;
        // The limit allows a burst of one second.
        Ok((spent_count, RATE_LIMIT * (1000 + world.now_ms - start_ms) / 1000))
    });
    assert!(
        spent_count <= max_count,
        "a new leader refills the rate limit: {spent_count} leaves exceed {max_count}"
    );
}

#[test]
fn token_stays_expired_across_a_leader_change() {
    let is_signed = observe_scenario(|world| {
        set_up_team(world, None, Some(10))?;
        assert!(try_sign_as_team(world)?, "the new token is refused");
        let nodes = vec![rank_replicas(world)[0]];
        world.inject_fault(Fault::SetClocks {
            nodes,
            offset_ms: 7000,
            duration_ms: FAULT_DURATION_MS,
        });
        let deadline_ms = world.now_ms + 15_000;
        while try_sign_as_team(world)? {
            assert!(world.now_ms < deadline_ms, "the token does not expire");
        }
        replace_leader(world)?;
        try_sign_as_team(world)
    });
    assert!(!is_signed, "an expired token signs under the next leader");
}
