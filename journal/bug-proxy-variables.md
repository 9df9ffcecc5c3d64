# Proxy variables that work in curl failed in the client

Found by a model-made test of the client with tinyproxy and microsocks. Release 0.3.0 has the bug too.

| value | cause in hyper-util | fix |
|---|---|---|
| `HOST:PORT/`, `SOCKS5H://...`, `http://CORP\user:...` | It needs a scheme before a path, a lowercase scheme, and no backslash. | The client normalizes the URL. The error for other invalid values says to percent-encode the credentials. |
| A space-separated `no_proxy` | It splits only at commas. | Whitespace becomes commas. |
| Credentials for a SOCKS5 proxy that needs none | It offers one authentication method. | After a failure, the client connects again without credentials. |

**Test.** `accepts_the_proxy_values_that_curl_accepts`.

**Cost.** A failing SOCKS5 tunnel with credentials takes two connections.
