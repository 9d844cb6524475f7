"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qZcX?NR7j{WMSJDv6t+p>01+{xOjxJt4u%ZanUm&8ft`Tzfpfh>^)dODNoGxK41vK+9$VgUtQTohGZG96Vb=XG7M?e"
    b"*;0=;+xfJ!8)vMfUK9;p;ql4p;Kx#Xs1mt$cr{w7Ik656?Q+<oh29NmON;acPzY&u20rHM6%kk?^N1S~*s^QC22?s*9{"
    b"xH8OPqV(RNwX5)ECv+IwoJeYd1TzzTf$<$A%T@Pjd$Jevdv$I}*IQ0hO={$<RKRg+K^xyV6JUhD>e0%<MoWFQ+3J=P+J"
    b"MqiY@smr>oBIhfI}=t<$G<<33zISH9rnWRO>n<eFEh13JMs^-dE2SJ7bdUJ_?OdXFHeS-b=kbG)F!L&_{*b{+2w7!9QC"
    b");sT-M<JD<Bj#J~R$MR82h<nc<WQN7-10wc7@TsKJg<9M9JBmtc?;i^BJI9@<>6?uM;Cfo67I|6^<B8w4ukIcP}PwAgX"
    b"{`S;AiRY7Y(~5ulo&SC}e*LZ^zI%3A)>!@N^WO94tDd@S#QWvv&hTgUr6Yg&>10!Qs^8rBz&QLnYZXYGFH!!n0eI^h-v"
    b"90bxaQp(G$NfF3B(q@k$O=|tkIm!{U9Wt+WeKy+;hUH@j?a(IQPBS-LFYS7c*z#_(8JM(0*^&AC6{j$R2aFm|mRsM#G8"
    b"c29Nu=n$4$^;dt8j{D?pf-1J{v3?`G|WbF7!e9K-BU-e&|!k?3i;Vj~xK95d&C%v=&$@xWZG7t5)(edf=@T}iEJ->k0("
    b"$D3=!NGK(m?|Hml+>ra{$v)Wytv-V;wE#`aKyzPVKh%BjuUvWzQ-^kUcgi3n^Nu+u2RR3Qh=>xw)4lsZ{p=+e}l#9!^J"
    b"I@$>s<y1Xl&D_uywMzyIC*i^M3Qt{Q;k!EElwG~YBiSviosg3ph_$28&L#mEVw*mu3%OP2Fe3Vqe2xQJ$sAG5Mu(IPL3"
    b"OlBz&djRJeQogY9?-`{umzit;n@gFIR^x{zI%)>t+9+jw`#AXT75o=>?ECq|M)hyx<EP*F%e(K0_rKHM!JvKJZ}p?Y)A"
    b"P9h;&```XNS9ss9nH(S_ctXSwMYt+3QUv7Z(?D`RL%@;oSA(sY}grXU@NCua~6a>Kd<qdmWv|1F{Y1??*@H!}GCcHch;"
    b"wRBbGP(-!^x^y^mt{P1YlpOWHgKmK9tLDt&(jf=(q#6RA?{N4Y;|H8b(1mSAoMghv0x6_FiUEBA&qF7yGd|RaP-gP^9J"
    b"`ZGV^=WAqXqeU4u9sd}d6RfSf+$b$zm2!w=|8>he>30HEB^cb8qjSe`5GSlb1<5R(}Vx`*ZK|pc<w*O!#zFf0U*Tgena"
    b"%nf1!W>>*cX|IP+1x`LUav{P`>Wgz#lycUYWmsnGM2vv0r9R{)3WTi%GvhlhufKRkT8iq`A3Sh3B?>BV3)a)U4tONe9c"
    b"M*^EZ2~#HWb=4q{5<E@0yle=}Z7BbVN-&R2v3!fyo0T<^X(ENGYu(-mfx~bN=pro@y5S0$S1ny)%!x@Uu>T}5A3Gfz$E"
    b"vCdOCcO!Mp%F7^F@XLaT3vGm1jslsU_wEetc!5UC_XFokZrAPriC}I*sicp1*wgk{G+7zrQ*;oHMJxEl>Seb!123@#hE"
    b"QxT`;ky88XVu6H(@Iv%kBaq{vX({W_ib8vLnJNNDSD|5LjkbP3ts~fyuk*Kb3?DN1yM15^FW>YT`i@SCKqv6br#JYu;E"
    b"gf}2`LUS+=%+gh!n|PrKQ2`!3Cjw--{aR;nKatEk6vd|qj;ha8kE2zOk|HH<r$?U4kMz><ECtKt%cQB>rCk!#n&y!#=6"
    b"to7$ac@!S`Eoqcg#`@?PQf<HMBiAJI43aGFxlC~Qn7DPgVtt<D7@teKA9<yt^f*2wwYrqeIpT@{&;XnpkHpaYS^;b=Ua"
    b"xo*6x3T5U2GFSs7$PuyOXQojQMsb)>_UHuRhCvX)9V#A8;AI#PVeQW=N^m;zGKdm|#|gpdM@z7cQr4JD3us~_Z`;nI+K"
    b"sn(SW$tSQeGvD@b+<-&kw1v=}^=$LFmD<I-!&b)K8DcSGb<`2V)@LiBLO8(sLI8a@jsWxAc)OTNCJDH1i@V0YP?e9gb&"
    b"SLWJV{af|o_$b9nJ)@SgpDv<|f{fWzL`rU;ImzpF^e9$OiTGM8`0e@2}HA@>4MG!L~V7|RRk5Uc+D6IbWc^iI|P~e~7v"
    b"i%JiO#Rn5exe}ds%Ra^(_RmczvhO4|2SXoUikL9&>4bP_9&x}EOH?sK~lB{{YQBl5PQtsfIcD|`5GGP1$rUmUyd5a`c0"
    b"K{aJOA>Re|dT%EzLhmJye4O2{8+BjT<q1V#F9s|q9=FmH5Gao&zEUcbvb^rX_6(WNzz{FnS1j~q9l`#lyD2#>=0M**6r"
    b"3xpTjd<30P<zkPw(Ctl}SewTQI1d1c?DQ*@QjHT#M%18iT57HUK5RZ{C2{%Xp-WM>!LF5%gjs!_$&Nk)@Z%`oXza5BJ%"
    b"42qiSw&AQOqP-Ae~Gw|Gey<LxOoRmAjZvr_e8Es0G{(F3=N$={zJ7Fm%6XgUMDlu!nLN&ycLBzyHXI$nXIJg$5M`@J9`"
    b"frqo)XRDsfC%fDo$NRv(sunX7(wSa2$)_m(<sSDkr@ircqs-;DkMEWT{A$%{rm|*}&ad!*rOSkS9LhT{p!@4dD<Y2n4i"
    b"w=K*@*;F@bh8A#Juu9{#{CLz>uiPhXH$31U)bxi!0EPnyC?-RhrL}Eo$b7>78y#H6^wWE-!BS|Wcp!M;9<5l#U;wO<>q"
    b"bKIUmZQT+6EXW&IkB#$(4z*xm^4&Lh-q17153hNEma+-8{L1v@P|gb7Ad*N^n>DUk}C;7h}m=<o@G(}gVx-ANB#O4(`8"
    b"9Bwe*UFS-7_(`ece<yP{;Dy5OB02Bmmmg7q6v&hOx;X0(r*6c{9jHctEefB1K|0}dWBt+8gA!S(eZX9dW<HdRve_fR8%"
    b"!VHW-{w+n2N<3kC%Cd;gsd3>g<0a@){vb3~=889C)7N=S?@<Sxgm*4i;w#ZfDt>%#Bjfb~8}Fp5#{ykU_Y~uXgWPUsrj"
    b"78Ps)|Be;eQl_X7400dR)y}Uh{r6S+GWK(1a&RKO+<~0tW+aky7TS2~Yfh>AcRSG-k%>ux|$_vmJ0^!qL4bLO}cXh=Op"
    b"P{$q6%M%7=FW&tehIBrVGI0|{Nl&Qr@g^6S@7L12l*_}$N-g1k{q39=e^Uj^Nap?7VypPfadJHcMcI4tIdvYrxLq&vF4"
    b"rfMQ;*ZzF4)E*jgrTB!(X*R!ZUHu1lDY;dr@~5`VLxw;k_7g3}DQpI5hOhR2KBC`plnX?k*k&(GfvUY!rN2Lk(~3dUoP"
    b"qX6U6Ss?L|_t~ysWs>ir>U>|&_}&jiO1t^P%%bysA`;h_pH&+64tb<jl|uH@#4K{;K&O(qLh->Cy1@1`W0oBU$E02&g6"
    b"u3wr?uNG=Rw+Vl`Z_FFJJzF#{Y;Ty^t0$-UC(D*`mM)0J>PU83xo|YfeJ3Y!{`pj3Uuwy#zWe?E#nKfPU4rwLmhdFKtB"
    b"wVxXWwie+;K$EnsC@ad{O-_S~tbpLq>^nn4u`*;JQAVWYBR<-jRqiIO?GLR>ei6m;KFU|56!^LMH<GMr$QXU-q!25YPc"
    b"3m%RPfUv041%d{Gfa*KPC)Kj`|_is!^t#^Q@!g__~F@L>iMzet3AFQU--;2j1MeK%NoT4xfmyftq>n*OfnNik!i+Lq0%"
    b"^QHb}<DgIHvwNm`gsu#~kq49%BPUTVKca^QQ~9(dB^c*ru<Dtw?$h>wfja}U^-1r)vUJX}x8nG>eMw2x#{2O5&wc7rLD"
    b"@<_a?Y(M5eHf@7sKg-OC2v<_7-IDm|ygyCtq1}V$6S+hgH$54<!XD5)gwWY$=}cxj11QJ_IBpX!ER2C*GDq)|RBp@hmN"
    b"G0GcO=~C*i>!*1$0l7Mjh~kGO1{!_6j<fhWJSFuP8{kUbXh|cTf6LkD7F2*Z(!4GOy49Ftmq7iDjsuiqhtNAZq|XVQU^"
    b"&89H;#2-A7z43?|%1Hxx*N=>N^C}kEf7do&MMXkejgDa(BSjfWi)hbK1#e*!bjj|<zYMC#jXvdd4`vc?8mxM4`EG?yd*"
    b"TrWxoQ34l;*S_kpr5b=NKU41a%-2L9rw;5#AMxYqL+uqgITDH+va<o6Jvb8mnkbz_y`fu3K67lS{CUfZS5yU705is1BV"
    b"vKVLz432()yK%<~NRCek+|FMV_)nzQQ4ia%5+vHf2(^q!dD{iL+h|9JtVhmChWbA$BSZZHLBkQ-aTD8M~b5Uv}Sfh-^y"
    b"RP((fgnUH=;vofshd(eU^FaKC#-%JZ)EN7N2O#@#R-pb1_?;sg2STf!8<tv+YYjY%FVOjBnNwY%{!7<c(!w{Te&_q`1M"
    b"?uiZkG1@S`c9VpF62cKH2F%0?}Kdbb``YRBt-x*}xxl+%5pxi3%97{egxw?@$0&T;*@74!<mM{k$}Jou!CyWyQisG=Wr"
    b"gjiv|vg{mTh4%kYK(u<YVGDF`JA)pPE%U1u2m@hcLJ_b?BGGy_67k}7f79zNW_;I2V;f0#cq6+0p{_?apc7m+^Xw|zI&"
    b"fG9-Y~~^s*!~|G&tG?b0FxHj-QNnG8RS1vsa1;2i%E`;5B|z@Es=t#%mP&}M(ghDSnRWEX<zV{Nin*zZ)O%yvn+o3{mJ"
    b"!HUfAC#5XX%c=%WpV-gWsE$@7q^LdrH{-3Xd5#@kPFB%xoCeGh_XUpw#|N&GqI!I(-?yJIxVAbya;Qc)}rqa;Q{xT1I~"
    b"imDSoS-vnxrU})HmD2_w;i<;_=0O0vRSUai4^QxC8u8?v&98S5ZMa-<kQWGFDN|*U;036nWTZm*Xz(vYY9_Of9sh7#-q"
    b"^J=C9qc;0NUW!ft=U1!TQ@DS0VqId|Bd#rpQ*fzXL8(<9J=C@(!QBybXQW;M)Gk>qi%VAfJ*P1Nv+h<;Wm4nMDPv$NAC"
    b"4U=omZv!ndvcrfuvo1v*mJMI6Ug(xmN{Y6^h{^E14t7Z3mBk$--lVg8<$@w+L4_@mPLL)$Gqp<zZnw0pw_gk5+@$;Wb-"
    b"-Ci<_xI`dRu}La0Zu%1!V>4x%#CYQf2a@jNYggL$W~UOJu{%3u#Y&uR5xC@O4XN6e#yGVfK$j4m1Brkvsj?<P>XUIqxd"
    b"Oc9P1l>iDgKr>WW#wjx;ZEIQ(Viej>~E7ZT(t{`@D(=&y<"
)


def chances(table: bytes) -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(table)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
