//! The token that each call presents: a fixed one, or that of a CI job's login, which is renewed.
//!
//! A login is renewed only near its expiry, so the revocation of its token still stops a running job.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use http::HeaderValue;
use leafsign_protocol::login::LOGIN_LIFETIME_MS;
use leafsign_protocol::{ErrorCode, TokenHash};
use parking_lot::Mutex;

use crate::job_token::{RENEWAL_AGE_MS, find_start_time_ms};
use crate::{Client, ClientConfig, Error, TOKEN_VARIABLE};

/// Between the starts of two logins while the present token still lasts.
const MIN_LOGIN_INTERVAL: Duration = Duration::from_secs(10);

/// What a CI job logs in with.
pub trait JobIdentity: Send + Sync + 'static {
    /// Returns the team to ask for, if the rules of several teams match.
    fn find_team(&self) -> Option<String>;

    /// Returns an OIDC ID token, for each login anew.
    fn fetch_id_token(&self) -> BoxFuture<'static, Result<String, Error>>;
}

#[derive(Clone)]
pub(crate) struct Token {
    pub authorization: HeaderValue,
    pub hash: TokenHash,
}

#[derive(Clone)]
pub(crate) enum Credentials {
    Fixed(Token),
    Job(Arc<JobSession>),
}

/// The logins that all clones of a client share.
pub(crate) struct JobSession {
    /// It has a fixed token, and no option of any one call.
    client: Client,
    identity: Box<dyn JobIdentity>,
    /// The token that an earlier command has logged in for.
    exported_token: Option<Token>,
    state: Mutex<SessionState>,
}

#[derive(Default)]
struct SessionState {
    login: Option<Login>,
    /// The latest login that this process has started, which concurrent calls share, and its start.
    exchange: Option<(LoginExchange, Instant)>,
}

type LoginExchange = Shared<BoxFuture<'static, Result<Token, Error>>>;

#[derive(Clone)]
struct Login {
    token: Token,
    /// By the ledger's clock.
    started_at_ms: u64,
    /// By this machine's wall clock, which advances during a suspension too.
    local_start: SystemTime,
    /// Whether the ledger's clock has confirmed that its renewal is due. This machine's may be ahead.
    is_renewal_due: bool,
    /// Whether it got 401 long before its expiry.
    has_ended_early: bool,
}

impl Login {
    fn get_age_ms(&self) -> u64 {
        self.local_start.elapsed().unwrap_or_default().as_millis() as u64
    }
}

impl Token {
    pub fn parse(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        if text.is_empty() {
            return Err(Error::Config(format!(
                "no token: set `token` in the client file, or {TOKEN_VARIABLE}"
            )));
        }
        if !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::Config(
                "the token contains a space or a character that is not visible ASCII".into(),
            ));
        }
        let authorization = HeaderValue::try_from(format!("Bearer {text}"))
            .expect("visible ASCII is a valid header value");
        Ok(Self { authorization, hash: TokenHash::from_token(text) })
    }
}

impl Client {
    /// Like [`new`](Self::new), for a CI job. If `config` has no token, the client logs in with `identity`.
    /// It logs in again when that login ends, and so it does for a token from [`Self::log_in_as_job`] with
    /// the same team. It never replaces any other token.
    pub fn with_job_identity(
        config: ClientConfig,
        identity: impl JobIdentity,
    ) -> Result<Self, Error> {
        let login = match find_start_time_ms(&config.token, identity.find_team().as_deref()) {
            None if config.token.trim().is_empty() => None,
            None => return Self::new(config),
            Some(started_at_ms) => Some(Login {
                token: Token::parse(&config.token)?,
                started_at_ms,
                local_start: SystemTime::UNIX_EPOCH + Duration::from_millis(started_at_ms),
                is_renewal_due: false,
                has_ended_early: false,
            }),
        };
        let client = Self::new(ClientConfig { token: "anonymous".into(), ..config })?;
        let exported_token = login.as_ref().map(|login| login.token.clone());
        let state = SessionState { login, exchange: None }.into();
        let session = JobSession {
            client: client.clone(),
            identity: Box::new(identity),
            exported_token,
            state,
        };
        Ok(Self { credentials: Credentials::Job(session.into()), ..client })
    }

    /// Logs in now if the first call would. Like a new process, it also replaces a login of this client that
    /// a revocation or a restore has ended.
    pub async fn ensure_login(&self) -> Result<(), Error> {
        if let Credentials::Job(session) = &self.credentials {
            let SessionState { login, exchange } = &mut *session.state.lock();
            login.take_if(|login| login.has_ended_early && exchange.is_some());
        }
        self.credentials.fetch_token().await.map(drop)
    }

    /// Returns a client that keeps the exported or else the present token, for a call that is about that token.
    pub(crate) async fn pin_token(&self) -> Result<Self, Error> {
        let token = match &self.credentials {
            Credentials::Job(session) if let Some(token) = &session.exported_token => token.clone(),
            credentials => credentials.fetch_token().await?,
        };
        Ok(Self { credentials: Credentials::Fixed(token), ..self.clone() })
    }
}

impl Credentials {
    /// Returns the present token, or a placeholder before the first login.
    pub fn get_present_token(&self) -> Token {
        match self {
            Self::Fixed(token) => token.clone(),
            Self::Job(session) => match &session.state.lock().login {
                Some(login) => login.token.clone(),
                None => session.client.credentials.get_present_token(),
            },
        }
    }

    /// Returns the token for the next call. Waits for a login only if no token is left.
    pub async fn fetch_token(&self) -> Result<Token, Error> {
        let session = match self {
            Self::Fixed(token) => return Ok(token.clone()),
            Self::Job(session) => session,
        };
        let is_age_suspect = |it: &Login| !it.is_renewal_due && it.get_age_ms() >= RENEWAL_AGE_MS;
        if session.state.lock().login.as_ref().is_some_and(is_age_suspect) {
            session.correct_age().await?;
        }
        let (exchange, expired_token) = {
            let mut state = session.state.lock();
            match state.login.as_ref().map(|login| (login.token.clone(), login.get_age_ms())) {
                Some((token, ..RENEWAL_AGE_MS)) => return Ok(token),
                Some((token, RENEWAL_AGE_MS..LOGIN_LIFETIME_MS)) => {
                    let last_start = state.exchange.as_ref().map(|(_, start)| start);
                    if last_start.is_none_or(|start| start.elapsed() >= MIN_LOGIN_INTERVAL) {
                        drop(session.join_exchange(&mut state));
                    }
                    return Ok(token);
                }
                login => (session.join_exchange(&mut state), login.map(|(token, _)| token)),
            }
        };
        match (exchange.await, expired_token) {
            // The age is an upper bound, so the cluster decides.
            (Err(Error::Config(_) | Error::Refused(_)), Some(token)) => Ok(token),
            (result, _) => result,
        }
    }

    /// Returns the token with which to repeat a call that presented `token`, if `result` is a 401 that
    /// its expiry explains. If the new login fails, `result` gets that cause.
    pub async fn replace_token<T>(
        &self,
        token: &Token,
        result: &mut Result<T, Error>,
    ) -> Option<Token> {
        let (Self::Job(session), Err(Error::Refused(problem))) = (self, &mut *result) else {
            return None;
        };
        if problem.code != ErrorCode::Unauthenticated {
            return None;
        }
        match session.renew_if_expired(token.hash).await {
            Ok(token) => return token,
            Err(error @ Error::Unavailable { .. }) => *result = Err(error),
            Err(error) => {
                problem.detail =
                    format!("the job's login has expired, and a new one fails: {error}");
            }
        }
        None
    }

    /// Returns whether a call that got 401 may get another token when it is repeated.
    pub fn is_renewable(&self) -> bool {
        matches!(self, Self::Job(_))
    }
}

impl JobSession {
    /// Replaces the login's local age by the ledger's. Otherwise a fast clock would replace a revoked token.
    fn correct_age(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async {
            let now_ms = self.client.fetch_ledger_time_ms().await?;
            if let Some(login) = &mut self.state.lock().login {
                let age_ms = now_ms.saturating_sub(login.started_at_ms);
                login.local_start = SystemTime::now() - Duration::from_millis(age_ms);
                login.is_renewal_due = age_ms >= RENEWAL_AGE_MS;
            }
            Ok(())
        })
    }

    /// The future is boxed, so that the future of every call stays small.
    fn renew_if_expired(
        self: &Arc<Self>,
        refused_hash: TokenHash,
    ) -> BoxFuture<'_, Result<Option<Token>, Error>> {
        Box::pin(async move {
            let now_ms = self.client.fetch_ledger_time_ms().await?;
            let exchange = {
                let mut state = self.state.lock();
                match &mut state.login {
                    Some(login) if login.token.hash != refused_hash => {
                        return Ok(Some(login.token.clone()));
                    }
                    Some(login) if now_ms < login.started_at_ms + RENEWAL_AGE_MS => {
                        login.has_ended_early = true;
                        return Ok(None);
                    }
                    _ => self.join_exchange(&mut state),
                }
            };
            exchange.await.map(Some)
        })
    }

    /// Returns the running login, or starts one. It is a task of its own, so it advances even if a caller
    /// is cancelled, or is suspended below a signal handler that calls too.
    fn join_exchange(self: &Arc<Self>, state: &mut SessionState) -> LoginExchange {
        if let Some((exchange, _)) = state.exchange.as_ref().filter(|(it, _)| it.peek().is_none()) {
            return exchange.clone();
        }
        let (id_token, team) = (self.identity.fetch_id_token(), self.identity.find_team());
        let (client, session) = (self.client.clone(), Arc::downgrade(self));
        let log_in = async move {
            let (client, local_start) = (client.with_token(&id_token.await?)?, SystemTime::now());
            let text = client.log_in_as_job(team.as_deref()).await?.token;
            let started_at_ms = find_start_time_ms(&text, team.as_deref()).ok_or_else(|| {
                Error::InvalidReply("the login's token does not have the requested secret".into())
            })?;
            let token = Token::parse(&text)?;
            if let Some(session) = session.upgrade() {
                let token = token.clone();
                let login = Login {
                    token,
                    started_at_ms,
                    local_start,
                    is_renewal_due: false,
                    has_ended_early: false,
                };
                session.state.lock().login = Some(login);
            }
            Ok(token)
        };
        let exchange = log_in.boxed().shared();
        tokio::spawn(exchange.clone());
        state.exchange = Some((exchange.clone(), Instant::now()));
        exchange
    }
}
